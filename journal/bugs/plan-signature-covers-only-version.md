# A station could alter a signed plan, and a rotation made it invalid

Found by the `recovery` tester (`station_alters_signed_plan`) and the `fleet` tester (`plan_rejected_after_key_rotation`), models, at the start of the round.

**How it showed.** With one edit of a station's journal, an orbital node adopted rates of 0 under the signed version, and never transmitted again. After a
rotation, a replaced gateway key or a removed gateway, orbital nodes silently rejected the fleet's plan.

**Cause.** Stations pass on only each node's own contacts, so the signature covered only the version, and versions below 10^13 needed none. It was made
once, at the load.

**Fix.** A gateway signs, for each orbital node, the version, the node's id and the SHA-256 of its contacts. It does so at its start, and whenever the plan,
its keys or the list of nodes change. A station keeps every gateway's signatures and reports an id of them, so each gateway replaces its own when they are
outdated, without the plan. No gateway judges another's keys, which may be a rotation step apart. An orbital node needs one valid signature, lists
`plan_rejected` otherwise, and tries the document again after a reload. It also replaces an equal version that it stored without such a signature.

The document keeps the old version signature as its first field, for orbital nodes of 0.3.0. Upgraded ones ignore it.

One signature over a list of all digests was rejected: each orbital node would have to receive the whole list.

**Cost.** About 70 bytes for each orbital node and gateway at every station, and one signature for each orbital node at a gateway's start. An upgraded orbital
node rejects a plan that comes through a ground node of 0.3.0, so satellites are upgraded last. The first contact after that upgrade sends the plan again.

**Tests.** `tests/roles/node/plan_signature_test.cpp`; `tests/system/test_plan_recovery.py`, which includes the rolling upgrade.

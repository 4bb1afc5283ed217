# A sequence number was used again while the gateway that knew it was silent

Found by a sweep of simulator seeds, and traced by the `seeds` tester, a model.

**How it showed.** Seed 7025742.

**Cause.** After `obt archive accept`, a log waited only for its orbital node.

**Fix.** It also waits until every other gateway has logged its outcomes and chains, or is decommissioned. `ReceiptUpdate` has a new field for that; a
gateway of 0.3.0 counts as soon as it knows the epoch. The checker no longer excuses a stopped gateway once the loss is noticed.

**Cost.** After a restore, nothing is published while a gateway is down and not decommissioned.

**Test.** The history `log_reopened_without_silent_gateway`, and `test_restored_store_waits_for_a_silent_gateway`.

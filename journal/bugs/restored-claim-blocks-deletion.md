# The restored claim of a finished pull blocked a deletion

Found by the `operator` tester, a model.

**Symptom.** After a restore onto a new gateway disk, `rm` refused a file because of a finished pull of a removed satellite, which `abandon` did not
know.

**Cause.** A backup keeps the claims below `restores/`. No gateway reads the pull log of a removed node, and a logged ticket without a status counted
as pending.

**Fix.** For claims without a status, the gateway reads the pull log from its end back to their tickets, and removes those that have an outcome. A
backup still removes no claim, because it cannot tell an ended claim from a lost one. A pull without a logged outcome still blocks: its node may have
been removed, or added only to another gateway's cluster file. The remedy was to add the node again, because `abandon` did not know the pull. It now finds the pull by its claim, and appends the outcome to that log.
Ignoring such a claim was rejected: `prune` could then delete a file that another gateway is sending.

**Cost.** A listing and reads of that log, while such claims exist.

**Tests.** `LoggedOutcomeEndsAReferenceThatTheCatalogLacks` in `tests/roles/pull/restore_references_test.cpp`.
`tests/system/test_removed_node_claims.py` abandons the pending pull.

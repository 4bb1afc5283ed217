# A pull that a new disk had repeated kept its old path

Found by the `record` tester, a model (`repeated_pull_keeps_old_path`). 0.3.0 has it too.

**How it showed.** A node lost its disk, and published a pull again from the cache of a cut-off station, under another sequence number. The gateway kept the first path, which
later held another file.

**Cause.** The search for lost pulls asked only whether the node had each pull.

**Fix.** The node's answer has the sequence numbers, and the pull log records one that differs.

**Cost.** One or two bytes for each checked pull, and a new field in the pull log. Gateways of 0.3.0 ignore it, and nodes of 0.3.0 send no numbers.

**Test.** `SimulatedPullCommandTest.GatewayListsThePathOfAPullThatANewDiskHasRepeated`.

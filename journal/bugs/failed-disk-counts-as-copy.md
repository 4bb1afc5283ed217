# Open: a node with a failed disk blocks streams, and still counts as a copy

Found by the `record` tester, a model.

**How it showed.** While its process ran, nobody forwarded or rebuilt what it had claimed (`failed_disk_blocks_stream`). Stopping the process resolves
it.

**Cause.** A claim shrinks only by a signal, which needs a commit, and the node is never silent.

**Fix.** None yet. The node could say in `PeerStatus`, which needs no commit, that it cannot commit, and its peers count it as silent. Closing its
links instead would strand what a read-only disk can still send.

**Cost.** None.

**Test.** `SimulatedStoreFaultTest.KnownIssueCopiesOfAStationWithAFailedDiskStillCount`, which expects the failure.

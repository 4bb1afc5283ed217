# A node with a failed disk blocked streams, and still counted as a copy

Found by the `record` tester, a model.

**How it showed.** While its process ran, nobody forwarded or rebuilt what it had claimed (`failed_disk_blocks_stream`).

**Cause.** A claim shrinks only by a signal, which needs a commit, and the node was never silent.

**Fix.** `DiskProbe` commits a record every 10 s, because an idle node would not notice the failure. If that takes 10 s, the node says so in
`PeerStatus`, which needs no commit. Its peers suspend its claims and count it as silent, and gateways report that silence to orbital nodes. Closing
its links instead would strand what a read-only disk can still send. The probe does not wait for spilled fragments, so a slow store is no failed disk.

**Cost.** One commit every 10 s on a ground node with transfers, and one optional field. Detection takes up to 20 s. Nodes of 0.3.0 neither
send nor read the field. A disk that stalls for over 10 s can cause extra copies or a repair.

**Test.** `SimulatedFailedDiskTest`, `SimulatedStoreFaultTest.CopiesOfAStationWithAFailedDiskAreRebuilt` and
`SecondHolderTest.CopyOnAFailedDiskPermitsNoEviction`.

# The bases of unpublished checkpoints deadlock a small store

**Closed for directory stores, open on S3.** Found by the `staging` tester, a model, with a backlog of deltas under `prune --keep 1`, and no fault.

**How it shows.** The store has its own disk, and about one checkpoint of free space. It fills with the bases of checkpoints that are not visible yet. No visible copy
fits, and `prune` deletes nothing. The remedy is more space.

| Gateways | Stalls | Cause |
|---|---|---|
| One | 3 of 36 runs, with checkpoints of 3 MB on 36 MiB. One of them had [another cause](full-store-keeps-obsolete-bases.md). | Successors write their bases before the first file is staged. A file of at most one part records no reservation, so all count the same free space. |
| Two | 2 of 5 runs, with checkpoints of 10 MB on 84 MiB | Each gateway writes the base of its stream's first file. Reservations are per process. |

A base is never discarded, because another gateway may rely on it.

**Why it stays.** No fix was tried. Staging one checkpoint at a time, as on a shared disk, would cover only the first row, and made
[backlogs two to three times slower](backlog-fills-shared-disk.md) there. The second row needs reservations that gateways share.

**Test.** `DedicatedStoreStagingTest.KnownIssueSuccessorRetainsNoBaseBeforeItsPredecessorIsStaged` shows a successor's base that blocks the first file. No test covers two gateways.

**The fix, after 0.4.0.** A base stays in staging until its file and the predecessors are staged; see [space reservations](../space-reservations.md). Neither cause then needs a reservation.
The tests are `InterruptedStagingTest` and the two gateways of `test_random_backlogs.py`.

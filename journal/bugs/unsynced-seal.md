# Above 200 commits a second, an accepted small push could vanish

Known from the journal of the custody store, and listed by a model that read it at the start of the round.

**How it showed.** A power loss within 25 ms of the reply, and damage to that commit, made recovery take the frame for a torn one.

**Cause.** The seal that marks a frame as complete was synced at most 200 times a second.

**Fix.** It is synced before every acknowledgment of a frame with blobs.

**Cost.** Above that rate, two syncs for each commit instead of one. Concurrent pushes share a commit.

**Test.** `DiskFaultTest.RepairsTheLastOfManyCommitsAfterAPowerLoss`.

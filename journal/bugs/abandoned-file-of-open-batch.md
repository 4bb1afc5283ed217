# After a move, an `abandoned` push stayed in `objects/`

Found by the `restore` tester, a model.

**How it showed.** The gateway was killed between an exposure and its commit, and the store was then copied (`move_drops_open_batch`).

**Cause.** A copy omits an open intent, so the push was decided again.

**Fix.** Before it logs an abandonment, a gateway looks for the push's file at its sequence number. If it is there, the push is `visible`.

**Cost.** One store request for each abandonment.

**Test.** `ExposureTest.FileOfAnOpenBatchIsNotAbandonedInACopyOfTheStore`.

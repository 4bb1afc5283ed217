# A repeated `commit --link` confirmed data that was not on the disk

Found by a model that tested disk faults.

**How it showed.** A thin pool was full, so the first commit's sync failed. The second printed `committed`. After a remount the entry had other bytes.

**Cause.** Linux marks the pages clean after a failed write, and reports the error once. The second commit linked the same inode, and its sync had nothing to do.

**Fix.** Before its sync, a commit writes the inodes and modification times of its links to a marker in the outbox, and removes that after success. A file that
a marker of this boot names is copied. The marker precedes the sync, so a kill cannot lose the failure. Comparing the disk with the cache instead would have read every
checkpoint once more.

**Cost.** One small unsynced file for each commit with links. A commit that was killed in its sync makes its repetition copy. If the kernel has dropped the unwritten
pages before the repetition, the job's own file already has other bytes, and no commit can know that.

**Test.** `OutboxTest.RepeatedCommitDoesNotLinkAFileWhoseSyncHasFailed`.

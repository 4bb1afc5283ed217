# On ext4 without a journal, a power loss removed a visible file

Found by the `durability` tester, a model, at the start of the round.

**How it showed.** A push that was published just after a gateway's start was gone after a power loss and `e2fsck`
(`unsynced_unlink_loses_visible_file`).

**Cause.** The start-up test's record was unlinked without a sync. Its inode was used again for the published directory, and the stale entry claimed
it.

**Fix.** `remove_record()` syncs the directory. A repeated `remove_object()`, and a `create_record()` that finds its key, now repeat the sync that an
earlier call may have failed at.

**Cost.** One directory sync for each removed record, which includes each spilled chunk.

**Test.** `DirectoryStoreTest.RemovalOfARecordSurvivesAPowerLoss` and `RepeatedCreationOrRemovalRepeatsAFailedSync`.

# A file appeared twice, with no crash

Found by the `pulls` tester, a model, at the start of the round.

**How it showed.** A job that claimed files by renaming `inbox/STREAM` got 2 or 3 of 300 twice (`inbox_file_appears_twice`).

**Cause.** The sync after the rename did not find the directory, which counted as a failed exposure. Likewise, when a commit failed, the repeated
batch took a file that a consumer had removed for a lost one.

**Fix.** A rename that has succeeded counts. The log remembers the objects that it has exposed until their batch commits.

**Cost.** None.

**Test.** `DirectoryStoreTest.ExposureCountsIfAConsumerMovesTheStreamBeforeItsSync` and
`ExposureTest.FileThatAConsumerTakesBeforeAFailedCommitDoesNotAppearAgain`.

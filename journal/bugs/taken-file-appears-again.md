# A file that is taken away during a crash appears again

Found by the `recovery` tester, a model. It is fixed for a crash of the process with a directory store or an inbox, and **open after a reboot and on S3**.

**How it showed.** A node crashed between an exposure and its commit, and a consumer moved the file before the restart. The same bytes appeared at the
same path again (`file_appears_twice_across_gateway_crash`).

**Cause.** Neither the staged object nor the file exists then, exactly as if the staged object had been lost.

**Fix.** The object is staged one level deeper, beside a marker. Its exposure renames the inner directory, and a discard by any release renames the outer one.
So the marker alone shows an exposure, and changes atomically with it. Its name has the kernel's boot id and the outer directory's inode and birth time.

A marker beside the staged object was rejected, because a discard by a gateway of 0.3.0 would leave it. `RENAME_WHITEOUT` was rejected, because overlayfs lacks it and a
paused gateway would expose the whiteout.

The `clocks` tester, a model, found that a push with the inner directory's name stalled a gateway of 0.3.0 that took over its batch. The two names now always differ
(`DirectoryStoreTest.StagesNothingAtThePathThatEarlierReleasesRead`).

**What remains.** In these pairs the node sees the same state, and a commit in the second history would release the last copies of a file that no one has:

| The file was taken | The file is lost |
|---|---|
| The machine loses power. | A file system without a journal has written only the rename's source directory. |
| The store is restored from a copy. | The copy read `objects/` before the rename, and `staging/` after it. |
| S3 has completed the upload, and answers `NoSuchUpload`. | A lifecycle rule has aborted it, with the same answer. |

So the file is published again there. Trusting the marker after a reboot on a journaling file system was not built: after a repair by `fsck` it would turn this repetition into a loss. The marker cannot show that a disk without a journal lost power while its machine kept running.

**Cost.** One more directory, an empty file and two more directory syncs for each published file. A gateway that takes over a batch of the other release stages its files again.

**Tests.** `ExposureTest`: `FileThatAConsumerTakesBeforeARestartDoesNotAppearAgain`, `FileThatIsAtNeitherPathInACopyOfTheStoreIsPublishedAgain`, and
`KnownIssueFileThatAConsumerTakesBeforeAPowerLossAppearsAgain`, which expects the failure.

# Open: a file that is taken away during a crash appears again

Found by the `recovery` tester, a model.

**How it showed.** A node crashed between an exposure and its commit, and a consumer moved the file before the restart. The same bytes appeared at the
same path again (`file_appears_twice_across_gateway_crash`).

**Cause.** Neither the staged object nor the file exists then, exactly as if the staged object had been lost.

**Fix.** None. A marker beside the staged object could show the difference, but it cannot change atomically with the rename. A discard by a gateway of
0.3.0, or a backup, can leave the marker without the object. The commit would then release the last copies of a file that never appeared. S3 forgets a
completed upload just as it does an aborted one.

**Cost.** None.

**Test.** `ExposureTest.KnownIssueFileThatAConsumerTakesBeforeARestartAppearsAgain`, which expects the failure.

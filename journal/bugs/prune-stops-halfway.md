# `prune` stopped halfway, with no fault

Found by the `operator` tester, a model (`prune_fails_without_fault`, `prune_hides_deletions_beside_restore`). It exited with 1, and listed none of its deletions. The `clocks` tester, a model, found another such race (`race_deletions`).

**Cause.** The gateway's periodic job finished the same deletion, and a directory store did not tolerate that. A restore that was requested meanwhile made a whole batch fail.

**Fix.** A removal succeeds if another has won, and `prune` skips a newly claimed file.

**Test.** `DirectoryStoreTest.ConcurrentRemovalsOfOneObjectSucceed` and `RestoreReferencesTest.PruneSkipsAFileThatIsReferencedAfterItsSelection`.

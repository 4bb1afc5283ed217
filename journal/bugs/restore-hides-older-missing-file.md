# After a restore, an older file that the backup lacked stayed `visible`

Found by the `backup` tester, a model, at the start of the round.

**How it showed.** No transfer was `failed` and no problem listed (`restore_hides_older_missing_file`).

**Cause.** Recovery examined only each stream's newest absent files, and took older ones for manual deletions.

**Fix.** Every absent file without a recorded deletion is reported as missing. Nothing can tell the two apart, and a false report loses nothing.

**Cost.** One existence test for each visible file at `obt archive accept`. Files that were deleted without `obt` are reported too, unless `obt prune
--vanished` has recorded them.

**Test.** `test_older_file_that_a_restored_store_lacks_is_failed`.

# Anything at the path of a missing file made it `visible`

Found by the `backup` tester, a model, at the start of the round.

**How it showed.** After a restore, half of a copy counted as the file, and `prune` then deleted the intact checkpoint before it
(`partial_copy_becomes_visible`).

**Cause.** The periodic check, the indexer and the restatement of lost outcomes tested only that the key exists.

**Fix.** A missing file returns when it has its last byte and its SHA-256 matches; a directory store then syncs it. A file that stays wrong is hashed
again at 100 MB/s on average. A restatement requires the last byte only: it concerns files that were verified when they were published, possibly a
whole archive of them, and `obt verify` hashes those.

**Cost.** A returned file is read once or twice. One small read for each restated outcome.

**Test.** `test_incomplete_copy_of_a_missing_file_stays_failed`.

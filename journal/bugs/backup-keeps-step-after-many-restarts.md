# A backup kept a pruned step for ever after nine restarts

Found by a model that tested deletions. A job restarted nine times between two backups, with a prune after each. The backup kept the old step beside an intact successor.

**Cause.** A lineage holds nine run ids. The backup dropped deleted successors before it connected the runs, and with them the lineages that led back to the old step.

**Fix.** It connects the runs first, and gives each remaining candidate its ancestors. That costs one list of run ids for each candidate in the cursor, while a file is kept.

**Remaining.** If `--keep-latest` supersedes the steps of nine restarts, no connecting label arrives, and the primary keeps the old step until `obt rm`.

**Test.** `test_backup_follows_truncated_lineages_through_pruned_steps`.

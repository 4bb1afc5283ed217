# A clock step expired new files

Found by a model that tested links and clocks. A gateway was a year ahead for 20 s, and `--older-than 30d` deleted files of that minute.

**Cause.** One clock decided.

**Fix.** See [current-view-for-deletions.md](../current-view-for-deletions.md).

**Cost.** A gateway alone deletes nothing by age.

**Tests.** `test_files_that_a_rule_protects_survive`. `test_files_expire_without_another_push` relied on the bug, and now advances every clock.

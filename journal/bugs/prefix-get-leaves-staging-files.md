# An interrupted `get` of a prefix left staging files for good

Found by a model that tested the commands.

**How it showed.** After Ctrl-C and a complete second run, `.obt-get-*/lock` stayed among the shards, and `put --each` stored them.

**Cause.** A process can end between a shard's rename and the removal of its staging directory, and the next run skipped that shard.

**Fix.** Skipping a shard removes its staging directory. Blocking signals in all threads would not have covered SIGKILL.

**Cost.** One `stat` for each unchanged shard.

**Test.** `test_repeated_get_of_a_prefix_removes_what_a_killed_one_has_left` in `tests/system/test_get_destinations.py`.

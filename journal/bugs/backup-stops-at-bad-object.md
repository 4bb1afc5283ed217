# One bad object stopped a whole backup or restore

Found by the `backup` tester, a model, at the start of the round (`damaged_commit_stops_every_backup`, `foreign_tar_stops_every_backup`).

**Symptom.** One flipped bit in a commit, one unreadable file, or one tar archive with a symbolic link made the copy exit before it had
copied the rest. A damaged or partial file in the backup was never noticed.

**Cause.** Only two error codes were handled for each object. The destination was tested only for the existence of a key.

**Fix.** Any error is reported for its object, unless a whole store has stopped answering. A commit is taken from the other store, or
rebuilt from its intent without a write to the source. Each run hashes the destination's files, and replaces a damaged one after it has
verified the source's. It discards the staging of interrupted copies. Log messages of commands went to standard output and broke `--json`;
they now go to standard error.

**Cost.** A repeated copy reads the whole destination. Before, it read only new files. An option to skip that was rejected, because status 0
would then not mean that the backup can be restored.

**Tests.** `test_commit_is_rebuilt_or_repaired`, `test_damaged_and_partial_copies_are_repaired` and
`test_unreadable_file_does_not_stop_the_others` in tests/system/test_backup_rules.py.

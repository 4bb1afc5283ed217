# A backup omitted files without a commit, and a move omitted bases

Found by the `backup` tester, a model, at the start of the round (`backup_omits_files_without_commit`, `move_drops_base_of_pending_delta`).

**Symptom.** After a commit was lost or had expired, the copy exited with 0 without its file. After a move, a pending delta whose base had
been pruned failed with `base_lost`.

**Cause.** The list of files came only from commits. `bases/` was skipped because gateways rebuild it, which they can do only while the
visible file exists.

**Fix.** Files come from the commits and intents of both stores and from a listing of `objects/` and `recovered/`. A gap in a log is an
error unless a snapshot covers it or an epoch accepts it. Bases are copied and verified against the hash in their key.

**Cost.** A backup also holds the retained bases, usually one checkpoint for each stream with deltas.

**Tests.** `test_files_without_records_are_copied` and `test_move_takes_the_base_of_a_pending_delta` in tests/system/test_backup_rules.py.

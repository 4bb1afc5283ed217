# After a restore, a deleted push became `abandoned`

Found by the tester of copies, a model. It was a regression of the fix in [deletion-forgotten-with-its-record.md](deletion-forgotten-with-its-record.md).

**How it showed.** Back up, push, `obt rm`, restore, `obt archive accept`. All nodes then reported `abandoned` with `object_missing`, instead of `visible`
with `is_deleted`.

**Cause.** The outcome was restated as missing, and the deletion was restated without keys. That pair is how `obt abandon` records a missing file.

**Fix.** The outcome of a deleted file is not restated as missing. A restated deletion has `is_restated`, which also ends a loss that the log already has.

**Cost.** One more field in deletion records. Release 0.3.0 ignores it.

**Test.** `test_deletion_after_the_backup_is_no_abandonment`.

**Later.** Gateways no longer restate or revoke deletions, and the tests of that mechanism went with it: see [final-deletions.md](../final-deletions.md).

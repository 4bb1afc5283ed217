# A backup exited with 0 and omitted a file whose path an abandoned push shared

Found by the `deletions` tester, a model.

**How it showed.** An unnoticed restore had given two pushes with different content one path. After `obt abandon` of the missing one, `obt archive copy` exited with 0
without the visible file. If an earlier backup had the file, the restore omitted it, also with status 0.

**Cause.** The copy kept only the last committed push of each key, which was the missing one. The file failed that push's SHA-256, and the copy discarded the error because that push was deleted.

**Fix.** The copy keeps every committed push of a key, and copies or reports each that is not deleted. A deletion record removes a key only if all its pushes are deleted by then.
The error of an abandoned push is discarded only if the source lacks the object. An object that does not have its deleted push's SHA-256 is copied like a file without a record, because
it can belong to a push whose commit has expired.

**Cost.** One more lookup in the source for each abandoned file. A damaged copy at the path of an abandoned push is copied too; it is not listed, and `obt prune` removes it.

**Tests.** `tests/system/test_backup_deleted_pushes.py`.

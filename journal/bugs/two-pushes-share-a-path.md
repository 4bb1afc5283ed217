# Deleting one of two pushes with one path removed the other's file

Found by the `record` tester, a model.

**How it showed.** During an unnoticed restore, a push gets the sequence number and name of a lost one. With equal content both were `visible`, and
`prune --keep 2` counted the path twice and removed it. With other content, `abandon` of the missing push failed for good, and advised removing the path,
which had the only copy of the other.

**Cause.** Retention and deletion assumed that a path belongs to one transfer.

**Fix.** Pushes with one path count once for `prune`, with the age of the later one. With equal content they are deleted together. No deletion removes a
path that holds the file of another visible push, and the remedy of `file_missing` does not advise overwriting it.

**What remains.** If the contents are equal, `obt rm ID` of one push deletes the other too. That includes an `rm` that is repeated after the restore, when only the later push should remain.
The `deletions` tester suspected this, and `SharedPathTest.KnownIssueDeletionOfOneIdDeletesAnotherPushWithEqualContent` shows it. No fix was built: `prune` and `rm` of a path also
name only one of the pushes, and must still remove the file, so a deletion would have to carry how its file was selected.

**Cost.** One catalog query for each deleted file, and a second with `--older-than`.

**Test.** `SharedPathTest` and `test_missing_file_whose_path_another_push_has_can_be_abandoned`.

**Open, caused by the fix of backups.** The `retention` tester, a model, showed that a backup keeps a partial file that was at the path of a restated deletion during a copy, and that a restore
writes it below `objects/`. `archive copy` cannot tell it from the file of a push whose commit the store lacks, and keeps the data. `obt rm ID` removes it.
`test_backup_drops_the_partial_file_of_a_restated_deletion` is expected to fail.

# Deleting one of two pushes with one path removed the other's file

Found by the `record` tester, a model.

**How it showed.** During an unnoticed restore, a push gets the sequence number and name of a lost one. With equal content both were `visible`, and
`prune --keep 2` counted the path twice and removed it. With other content, `abandon` of the missing push failed for good, and advised removing the path,
which had the only copy of the other.

**Cause.** Retention and deletion assumed that a path belongs to one transfer.

**Fix.** Pushes with one path count once for `prune`, with the age of the later one. With equal content it deletes them together. No deletion removes a
path that holds the file of another visible push, and the remedy of `file_missing` does not advise overwriting it.

**Cost.** Two catalog queries for each deleted file, and a third with `--older-than`.

**Test.** `SharedPathTest` and `test_missing_file_whose_path_another_push_has_can_be_abandoned`.

**`rm ID` still deleted the other push** in two cases. The `deletions` tester suspected the first, and the model that fixed it found the second.

| Case | Fix |
|---|---|
| The contents were equal, also when an `rm` was repeated after the restore. | A deletion covers only the pushes that it names, and `prune` names both. The file goes with the last one. A pull of the path finds the push that remains. |
| `rm` followed `archive accept` before the gateway had read the other push's commit. | In an archive with an epoch, `rm` waits up to 20 s for the gateway to catch up, and then refuses. It does not wait in a full store, where catching up needs a deletion. |

So `rm` of `latest` leaves a file that an equal push shares, and says so. A gateway of 0.3.0 does not know this rule, and its `prune` can remove that file.
The tests are in `test_shared_paths.py` and `SharedPathTest`.

**Open, caused by the fix of backups.** The `retention` tester, a model, showed that a backup keeps a partial file that was at the path of a restated deletion during a copy, and that a restore
writes it below `objects/`. `archive copy` cannot tell it from the file of a push whose commit the store lacks, and keeps the data. `obt rm ID` removes it.
`test_backup_drops_the_partial_file_of_a_restated_deletion` is expected to fail.

**Before the rollback is noticed.** The `deletions` tester, a model, showed that `rm ID` on a gateway that had just started still deleted the other push's file, because it waited for its catalog only after an `accept`.
It now waits in every epoch (`test_rm_on_a_gateway_that_has_just_started_keeps_the_file_of_another_push`). The `outages` tester, a model, showed that a full store skips that wait.
So a gateway now compares each log with its own disk before it serves, which costs one read for each orbital node (`test_gateway_notices_a_rollback_of_a_full_store_before_its_first_rm`).
That needs a probe to adopt a new epoch even if the store is too full for its test write.
A gateway that was only paused has nothing to wait for, and showed it in 1 of 4 runs: that restore is still unnoticed.
So the wait is gone: each deletion now [verifies the log and reads it to its end](../file-state.md).

**Closed by the [reserve](../space-reservations.md).** In a full store, `rm` of both equal pushes failed, because the first deletion frees nothing for its record. Before the fix it removed the file at once, which was the worse bug.
The test is `test_rm_of_both_equal_pushes_frees_a_full_store`.

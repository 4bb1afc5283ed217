# `prune` kept a truncated file and deleted every intact checkpoint

Found by the `upgrades` tester, a model. It was a regression of the fix in [prune-fails-in-full-store.md](prune-fails-in-full-store.md).

**How it showed.** A restore lost the records of the newest push, and only half of its file was copied back. The store was full just after `obt archive accept`.
`prune --keep 1` exited with 0, and left only that half.

**Cause.** `prune` used a catalog that had not caught up, and counted a file as kept if its path existed. After a restore, such a catalog can be wrong:

- It lists a file that is truncated or has other content, until the recovery marks it as missing. Another gateway's recovery may have logged that already.
- It has one push at a path where the log has another, or a sequence number that the log has changed. `prune` would judge the wrong file's age and order.
- It lacks the deletions of the new epoch, so it counts a deleted file whose removal is pending. `prune` also ignored a failure to apply the deletion log.

**Fix.** `prune` uses a catalog that has not caught up only while the store has no epoch record, and fails if it cannot apply the deletion log. A check of the kept
files alone would have covered only the first case.

**Cost.** In an archive that has ever had `obt archive accept`, `prune` cannot free a store that is too full for the gateway to catch up, as in 0.3.0.

**Test.** `test_prune_in_a_full_store_does_not_count_a_truncated_file_as_kept`.

**The same loss with a current catalog.** A model that fixed the above saw that `prune` also counted a truncated file whose commit record had survived, as after an
interrupted `rsync` of a backup. It now reads the last byte of each file that it counts as kept, which costs one more request for each.
The test is `test_prune_does_not_count_a_truncated_file_as_kept`.

**The same loss with a file of full length.** The `retention` tester, a model, showed that a preallocated file, or a directory with a renamed member, still counted
as kept, as in 0.3.0. `prune` also did not name the files that it skipped. Now it hashes a stream's files from the newest, with the code of `verify`, until one is intact,
and deletes only older ones. It names each file that it skips.

- **Cost.** One whole file is read for each stream that has something to delete, also in a dry run, and every damaged file before it. The read runs on the request's thread.
  The command has no timeout, but an API client that disconnects ends the prune. A stream whose files are all edited or unreadable needs `--keep 0` or `rm`.
- **Scope.** The other kept files get only the length check, because `--keep 100` would otherwise read 100 checkpoints on each run. An inbox is not checked: it holds
  copies, jobs edit them, and a satellite must be able to free its disk.
- **Tests.** `test_prune_does_not_count_a_damaged_file_as_kept`, `test_prune_names_a_truncated_file`, `test_prune_keeps_and_names_damaged_files_down_to_an_intact_one`,
  `test_prune_spares_only_the_stream_whose_directories_are_all_edited` and `RetentionTest`.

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

**Open.** The `retention` tester, a model, showed two remainders, each with a test that is expected to fail. No fix was tried for either.

- A damaged file of full length still counts as kept, as in 0.3.0. So does a directory with a renamed member, or with one that lacks only part of its last 512 bytes.
  `prune` would have to hash a kept file of each stream before it deletes another. (`test_prune_does_not_count_a_damaged_file_as_kept`)
- `prune` does not name the files that it passes over. If every directory lacks a member, it deletes nothing; 0.3.0 did not look. (`test_prune_names_a_truncated_file`)

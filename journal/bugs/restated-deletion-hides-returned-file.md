# A deleted file that is copied back after `archive accept` stays hidden (open)

Found by the tester of copies, a model. It is a regression of the fix in [deletion-forgotten-with-its-record.md](deletion-forgotten-with-its-record.md).

**How it shows.** A file is deleted after a backup. The restored store has its commit record, but the file is copied back only after `obt archive accept`.
It stays at its path, but has `is_deleted`, and is not listed, served or verified. The next `obt prune` removes it.

**Cause.** `restate_lost_deletions()` decides once in each epoch: it logs the deletion again if the file is absent then.

**Why it is open.** No fix was built. At `accept`, this store looks like one that has lost only the deletion's record: a commit, no deletion, no file.
A fix must therefore keep checking the path of each restated deletion, and revoke it on all gateways without undoing a concurrent `obt rm`. The earlier
fix stays, because its bug was worse: deleted files were reported as lost, and published again without a request.

**How to avoid it.** Finish copying before `accept`. Afterwards, push the file again.

**Test.** `test_deleted_file_of_the_backup_can_be_copied_back_after_accept`, which is expected to fail.

# `prune` deleted a file that had been copied back

Found by a model that read the deletion code. Release 0.4.0 has it.

**How it showed.** `obt rm` deleted a file by mistake, and the operator copied it back from a backup. `obt prune --keep 100` then removed it again.

**Cause.** Before it applied its rule, `prune` removed every object at the path of a deleted push. That was meant for a restore from a plain copy, which brings deleted files back. The store
cannot tell that from a deliberate copy.

**Fix.** `prune` removes only what its rule selects. `obt verify` and `obt ls --state reappeared` name such a file, and `obt rm ID` removes it. `verify` still exits with 0: a failure would push
an operator to delete the file that they have just rescued. Making the file visible again was rejected, because a deletion must be final for every gateway and backup to agree on it.

**Cost.** `verify` makes one request for each deleted push, which `prune` made before. After a restore from a plain copy, the operator runs `rm` for the listed ids.

**Test.** `test_only_rm_removes_a_deleted_file_that_was_copied_back`.

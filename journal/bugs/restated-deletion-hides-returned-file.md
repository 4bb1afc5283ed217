# A deleted file that was copied back after `archive accept` stayed hidden

Found by the tester of copies, a model. It was a regression of the fix in [deletion-forgotten-with-its-record.md](deletion-forgotten-with-its-record.md).

**How it showed.** A file was deleted after a backup. The restored store had its commit record, but the file was copied back only after `obt archive accept`.
It stayed at its path, but had `is_deleted`, and was not listed, served or verified. The next `obt prune` removed it.

**Cause.** `restate_lost_deletions()` decides once in each epoch: it logs the deletion again if the file is absent then. That record was as final as one of `obt rm`.

**Fix.** The catalog distinguishes restated deletions from final ones, and `prune` removes a reappeared file only after a final one. Gateways keep checking
the paths of restated deletions. Once a file's SHA-256 matches, a record in the deletion log revokes the deletion on every gateway. It has no effect after
a final deletion, so it cannot undo a concurrent `obt rm`.

The `returns` tester, a model, found three faults in that fix:

| How it showed | Fix |
|---|---|
| A repeated `obt rm` wrote no record, so the deletion could still be revoked. | It writes a final one. |
| A backup keeps such a file, so a later restore brought it back. | None: see below. |
| A second restore lost the revocation, and the lost file counted as deleted. | Gateways log a lost revocation again. The `deletions` tester, a model, found that an earlier revocation of that file prevented this; now only one after its last restatement does. |

**What remains.** A backup can hold both a restated deletion and its file. After a restore, the file is listed again: a gateway cannot tell it
from one that the operator has copied back. No data is lost, and `obt rm` deletes it for good. `test_restore_omits_the_file_of_a_restated_deletion` and
`test_plain_copy_of_a_backup_keeps_a_restated_deletion` are expected to fail.

A fix that made `archive copy` omit such a file was undone. The `deletions` tester showed that it silently lost a listed file if the backup's deletion log ended before the revocation,
as after a copy that exits with 1 or is interrupted. Both backups have the restatement, the file and no revocation, so the restore keeps the file
(`test_restore_gives_a_returned_file_whose_revocation_the_backup_lacks`).

**Cost.** A new catalog table, and a new field in the deletion record. While restated deletions exist, each gateway checks 256 paths every 5 s, or 16 on S3.
A gateway that reads a restated deletion while it runs 0.3.0 treats it as final. If the store loses both a revocation and the file's next deletion, a gateway that has applied only the former
revokes that deletion's restatement too. The file is then `failed` until it is abandoned.

**Tests.** `test_deleted_file_of_the_backup_can_be_copied_back_after_accept`, `test_incomplete_copy_of_a_deleted_file_is_neither_listed_nor_pruned`, the three tests that follow it, and `RestatedDeletionTest`.

**Later.** Gateways no longer restate or revoke deletions, and the tests of that mechanism went with it: see [final-deletions.md](../final-deletions.md).

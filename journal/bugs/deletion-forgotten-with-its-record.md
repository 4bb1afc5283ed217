# A deleted file was reported as lost, and published again

Found by a sweep of simulator seeds (62083765 on abb133d), and traced by a model.

**How it showed.** `obt rm` succeeded, and its record was then damaged. After `obt archive accept` the gateway listed `file_missing`, and the orbital
node sent the file again. A restore did the same to each file that was published and pruned after the backup.

**Cause.** A new epoch cleared the catalog's deletions, because a restore can bring files back. The gateway thus discarded a fact that it knew.

**Fix.** Before that, it logs again each deletion that the log lacks, if the file is still absent. The record has no keys, so no backup removes its
copy.

**Cost.** One more read of the deletion log in each epoch, and one lookup for each unlogged deletion.

**Tests.** The history `damaged_deletion_record`; `RestatedDeletionTest.DeletionFreesAStoreThatIsTooFullForTheRestatement`.

**Later.** Gateways no longer restate or revoke deletions, and the tests of that mechanism went with it: see [final-deletions.md](../final-deletions.md).

# An obsolete base kept a backup disk full

Found by the `operator` tester, a model.

**How it showed.** A backup disk had two to three times the size of the one checkpoint that the archive kept. Every copy after the first failed for lack of space.

**Cause.** The backup held the old checkpoint twice: as a file and as a base. The base was removed only with the file, which stays until its successor is copied.

**Fix.** A full destination first drops the bases that the source has collected, if it has their content as a deleted file.

**Cost.** One more listing of the bases when the destination is full.

**Test.** `test_full_backup_disk_drops_the_base_of_a_pruned_checkpoint`.

# A full backup disk lost its only whole checkpoint

Found by the `operator` tester (`full_backup_disk`) and, after a first fix, by the `intake` tester (`full_backup`). Both are models.

| How it showed | Cause |
|---|---|
| The old `rank1.pt` was removed for the new `rank0.pt`, and the new `rank1.pt` did not fit. | Names that differ only in digits counted as versions of one file. |
| The same for a checkpoint of more files than the next. | The first fix inferred a checkpoint's size from the number of files that the archive keeps. |
| Deleting a whole stream made no room, and neither did pruning the files of an incomplete copy. | One held deletion held back all later ones. |

**Fix.** The copy no longer guesses. The destination records each stream's files when a copy has all of them. Those stay until all later ones are copied.
On a full disk, any other deleted file of that stream goes, and so does each whose successors are copied.

**Cost.** A disk that cannot hold its last complete copy plus the current files stays full, and each copy then exits with 1. The `operator` tester
showed that this exceeds twice the retained files after the retention is lowered; nothing tells that case from a checkpoint of fewer files. That is also the answer to the case of names with
hashes: making room would remove the backup's last checkpoint before the next is there. `test_full_backup_disk_drops_pruned_files` required such a removal, and was replaced.

**Tests.** Those of `tests/system/test_backup_rules.py` that name a full backup disk.

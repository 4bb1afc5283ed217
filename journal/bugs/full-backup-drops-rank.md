# A full backup disk lost its only whole checkpoint

Found by the `operator` tester, a model (`full_backup_disk`).

| How it showed | Cause | Fix |
|---|---|---|
| The old `rank1.pt` was removed for the new `rank0.pt`, and the new `rank1.pt` did not fit. | Names that differ only in digits counted as versions of one file. | Names no longer count. A file yields only to a run of later ones that must include a whole checkpoint. |
| Deleting a whole stream made no room. | One held deletion held back those of all streams. | On a full disk, each deletion whose successors are copied applies. |

**Cost.** A disk with less than twice the retained files can stay full, and each copy then exits with 1. That is also the answer to the tester's
third case, names with hashes: making room would remove the backup's last checkpoint before the next is there.

**Tests.** `test_full_backup_disk_keeps_all_ranks_of_a_checkpoint` and `test_deleted_stream_makes_room_on_a_full_backup_disk`.

# A backup dropped a pruned shard whose successor it lacked

Found by reading, after the same fault [of pushes](backup-drops-checkpoint-after-rm-of-successor.md).

**Cause.** Only a successor that had failed to copy held a deletion back, not one that was deleted, or damaged in the backup.

**Fix.** The record of a `prune` names its prefix. A copy applies it once the backup has a later, intact shard there.

**Cost.** One read of that shard. Until then a restore brings the pruned one back.

**Tests.** `test_backup_keeps_a_usable_shard`.

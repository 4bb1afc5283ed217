# `watch` made an old checkpoint `latest`

Found by the `clients` tester, a model, at the start of the round.

## How it showed

After `cp -a epoch-1.ckpt best.ckpt` (`watch_pushes_copy_as_latest`), a file added to an old Megatron checkpoint (`watch_tracker_pushes_old_checkpoint_again`)
or a directory that was unreadable for a while (`watch_overtakes_unreadable_checkpoint`), the old checkpoint was the stream's last push. A directory that was copied
without its times was pushed again.

## Cause

A checkpoint was known only by its name or inode together with a time, and nothing compared its age with what was already pushed.

## Fix

Each push records a checksum of its state files, by which any copy is recognized. Added files change neither identity nor order. An unreadable directory with a
checkpoint's name holds later ones back. Whatever is still older than the last push goes to the stream `STREAM.late`.

Skipping such a checkpoint would lose it, and pushing the newest again after it would leave `latest` wrong for a while, and cost a second transfer.

## Cost

`watch` reads each checkpoint once more, before its upload. Late checkpoints are in a second stream, which `prune` treats separately.

## Test

`test_copy_of_an_older_checkpoint_does_not_become_latest`, `test_delayed_checkpoint_is_archived_without_becoming_latest` and others in `tests/system/test_watch_rules.py`.

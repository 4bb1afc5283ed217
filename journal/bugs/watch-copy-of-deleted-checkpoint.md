# Open: `watch` does not push a `cp -a` copy of a checkpoint that the archive has deleted

The remainder of a find of the `jobs` tester, a model (`copy_of_unarchived_push_is_dropped`).

## How it showed

After `rm` or `prune` of a checkpoint, `watch` says that its copy is already pushed.

## Cause

A copy that keeps its times is by design no new checkpoint, and an orbital node does not learn of deletions in the archive.

## Fix

None. Pushing every such copy would send each `best` checkpoint twice. A plain copy is pushed, and so is anything with `obt push`.

## Cost

None.

## Test

`test_copy_with_the_times_of_a_deleted_checkpoint_is_archived`, which is expected to fail.

# Open: `watch` waits for some renamed checkpoints whose marker was not written last

Found by the `watch` developer, a model, while fixing `copied_trainer_checkpoint_is_never_pushed`.

## How it showed

A parallel copy creates a state file, writes the marker, finishes the state file, and renames the directory. `watch` says that the file "was written after" the marker,
and does not push the checkpoint. By the same rule, it waits after a pause of over 5 s in the copy, and if `chmod -R` or a new file in the directory follows the rename
before the push.

## Cause

The timestamps equal those of a crashed overwrite, which must not become `latest`.

## Fix

None. Copy with `cp -a`, copy the marker last, or `touch` it.

## Cost

None.

## Test

`test_rename_of_the_directory_commits_a_parallel_copy`, which is expected to fail.

# Open: without a running `watch`, a renamed copy and a renamed crashed overwrite look alike

Found by the `watch` developer, a model, while fixing `copied_trainer_checkpoint_is_never_pushed`. The second case was a lead from reading, and is now reproduced.

## How it showed

1. A parallel copy creates a state file, writes the marker, finishes the state file, and renames the directory. `watch` did not push it, and `--once` exited with 0.
2. An overwrite of an unrecorded save recreates one file within 5 s of the old marker, and crashes. After `mv`, the mixture was pushed.

## Cause

A directory does not record its former name. The timestamps of 1 equal those of a crashed overwrite in place, and those of 2 equal those of a copy that wrote that file last.

## Fix

1. A running watcher remembers each temporary directory by its inode, and takes its appearance under a final name as the commit. If the copy lasts longer than a scan interval, that covers any order of files, pauses, and a later `chmod -R`.
   If no watcher saw the temporary name, the checkpoint waits for a `touch`, and `--once` exits with 5.
2. None. Requiring a name with a number was tried and undone, because it lost every fast copy to `last/`. `watch` says that it pushed a file that followed the marker.
   What remains needs two saves within 5 s, no watcher between them, a crash, and a rename or `chmod` of the directory. Refusing that would refuse every `cp -r` and `mv` that no watcher saw.

## Cost

A copy whose marker came between its files may wait for a `touch` if no watcher saw its temporary name, and the rename has the timestamp of its last file's creation.

## Test

`test_rename_that_the_watcher_sees_commits_a_parallel_copy` and the test after it. `test_rename_does_not_finish_an_overwrite_that_recreated_a_file`,
`test_rename_of_the_directory_commits_a_parallel_copy` and `test_rename_to_a_numbered_name_does_not_finish_an_immediate_overwrite` are expected to fail.

**Since then.** [The new `watch`](../watch.md#commits-replace-the-inference) never pushes a name without a step, and the tests above are deleted. No watcher can tell a numbered name that was overwritten unseen.

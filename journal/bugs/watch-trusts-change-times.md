# `watch` read too much from timestamps

Found by the `connectors` tester, a model. Most were caused by this round's earlier fixes.

## How it showed

| Find | Result | Cause |
|---|---|---|
| `restored_overwrite`, `chmod_during_overwrite` | A mixture of two saves became `latest`. | A copied marker's ctime counted as its time, and `chmod` or a hard link sets that. |
| `linked_snapshot` | An older checkpoint became `latest`. | The same |
| `log_extends_commit` | A mixture | A log connected a later overwrite to the marker. |
| `slow_rollback` | A mixture | Only newer files counted as another save. |
| `absent_birth_time` | A mixture | Without a birth time, overwritten weights counted as an addition. |
| `immediate_addition`, `immediate_sidecar` | No push, or a truncated table | A file that was created in the marker's clock tick counted as older than it. The tests slept after each write. |
| `save_model()`, then `save_pretrained()` | The final model waited for a `touch`. | Only `training_args.bin` committed weights. |

## Cause

See the table. An inferred time also raised the save's time, which disabled the comparison with the watcher's own record.

## Fix

The order and the commit of a save now come only from mtimes and birth times, for trackers too. `commit_inference.cpp` has the remaining inferences: there a ctime only permits a commit,
and the record, the files' formats or their births must support it. An inference never changes the order. If a commit is possible but unproven, `--once` exits with 5.

A tie with the marker counts as "after" if another state file was created earlier. The Trainer's files are no additions, except exported weights. A final model's weights commit themselves by their format or index.

## Cost

These wait for a `touch` of the marker: a marker that is copied with its time over the old one, if a state file is unchanged; a renamed marker that was written before
a state file was rewritten in place, if another entry follows it; a rollback with `cp -p` that leaves the marker or a state file as it is.

## Test

`tests/system/test_watch_commits.py`. No test mounts a file system without birth times; the tester's script does.

# `watch` missed checkpoints, or exited

Found by the `clients` and `guards` testers, models, at the start of the round; the last row was in this journal.

## How it showed

| Find | Cause |
|---|---|
| `watch_tracker_never_pushes_after_sidecar` | Any file newer than the tracker counted as a new save, and the removal of a waiting checkpoint was not reported. |
| `watch_tracker_misses_other_tag` | A directory was a checkpoint only if its name equalled the tracked one apart from digits. |
| `watch_stalls_after_job_loses_ranks` | The files of ranks that the job no longer has counted as stale. |
| `watch_misses_save_with_copied_marker` | The marker's time was the checkpoint's identity. |
| `watch_ignores_linked_run_directory` | The search did not follow links. |
| `watch_skips_checkpoint_with_new_directory` | The creation of a subdirectory counted as a removal. |
| `watch_exits_if_directory_is_recreated` | An error was fatal if the directory existed again when it was examined. |
| A whole checkpoint from before a job gained ranks was skipped | Its files were a subset of the next save's. |

## Cause

See the table. In general, one time stood for the identity, the order and the completeness of a checkpoint.

## Fix

These are now three values. The identity is a digest of the state files' names, sizes and times. Every declared checkpoint has a record until it is pushed or
reported. A skip is not final: the checkpoint is pushed if it becomes whole. Links are followed last, and each real directory is visited once.

## Cost

The state file has version 3, which 0.3.0 does not read. Each scan examines the files of pushed checkpoints too; scans still take at most 5% of the time.

## Test

`tests/system/test_watch_rules.py` and `test_watch_random.py`.

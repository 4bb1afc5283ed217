# `watch` misjudged copies, exports and a job's own tensor files

Found by the `clients` tester, a model. The fixes of watch-commit-regressions.md caused the second and third.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `keeps_previous_tensor_file` | Each save had the previous `ema.pt`, which the job wrote 3 s after the marker. | Nothing awaited it, and its rewrite looked like the next save. | The rule for [stale sidecars](watch-sidecar-of-another-save.md) covers the job's state files. Without a record of the save, such a rewrite gives status 5. |
| `chmod_commits_crashed_overwrite` | A mixture became `latest`. | The ctime of a tracker or a restored marker counted as a copy over it. | A marker that still has the mtime of the recorded save is no copy. |
| `takes_rollback_for_clock_step` | Shards of two saves became `latest`. | A final model's save time can exceed its marker's ctime. | A restored state file rules out a step of the clock. |
| `pushes_rsync_in_progress` | Partial checkpoints became `latest`. | `rsync` sends the marker first, and its temporary files were ignored. | They delay the push. So does an absent file that a copied `.metadata` names. |
| `ignores_step_in_tracker` | Nothing was pushed, with status 0. | A step selected only `iter_NNNNNNN`. | It selects the largest directory with that last number. |
| `once_succeeds_without_whole_model`, `passes_over_model_in_output_directory` | Weights without a marker gave status 0, and in the watched directory no message. | Only directories were named, and no such message changed the status. | They are named, and give status 5 with `--framework`. |
| `calls_whole_checkpoint_truncated` | A whole checkpoint waited for good. | An obsolete index named deleted shards; a small `.bin` began like a pickle. | Newer unsharded weights override the index. Only PyTorch's extensions imply a pickle. |
| `orders_by_edited_marker` | An older checkpoint became `latest`. | The marker's mtime decided the order. | If a later step's state files are all newer, the state files decide. |
| The same, `--temporary` | Checkpoints below `tmp_trainer/` were neither pushed nor named. | Temporary directories were not searched. | That name is not temporary. Others are named if they contain a checkpoint. |
| A lead | `cp -r` of a Trainer checkpoint was "not finished", with status 0. | Any newer tensor file counted as an overwrite. | If it was created after the marker of an unrecorded directory, the status is 5, and the message names `touch`. |

## Cost

- A stale tensor file delays a push by up to 15 s. If it is rewritten later, the checkpoint crosses the link twice, and the first version, which `watch` names, is `latest` meanwhile.
- `--once --framework` exits with 5 while the directory holds a base model or an export without a marker, unless its weights are links.
- Outside DCP, [an interrupted `rsync`](watch-interrupted-rsync.md) is still pushed.

## Test

`tests/system/test_watch_layouts.py`.

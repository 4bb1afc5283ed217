# `watch` published incomplete or mixed checkpoints

Found by the `clients` and `status` testers, models, at the start of the round; the overwritten tag was a documented limit.

## How it showed

| Find | What became visible |
|---|---|
| `watch_final_model_omits_subdirectories` | A final model without its modules or adapters |
| `watch_as_service_user_pushes_open_file` | Half of a file that another user still had open |
| `watch_marker_pushes_mixed_saves` | Files of two saves, if the job replaced them by renames |
| `watch_pushes_crashed_save_after_resize` | The remains of a crashed Megatron save |
| `watch_pushes_expert_checkpoint_without_slow_rank`, `watch_pushes_pipeline_checkpoint_without_slow_stage` | A DeepSpeed save without a rank |
| A save that records no `dp_world_size` | Ranks 0, 1, 3, 4 and 5; the whole save was never pushed |
| A DeepSpeed tag that is overwritten before its first push | A slow rank's old file |

## Cause

Each layout had checks of its own, and each check took a lack of evidence for success: a refused lease for a closed file, a missing rank count for 0,
a file born after the marker for an addition, and any set of files that was no subset of the next save's for a whole one.

## Fix

A rule now only reads names and times (`completion_rules.cpp`), and one `Assessor` judges every layout; [watch.md](../watch.md) has the design. Ranks are
a grid whose bounds come from the exact file of rank 0. A gap waits, and without a recorded count the previous save is the evidence.

DeepSpeed's source shows that `mp_world_size` does count pipeline stages when DeepSpeed runs the pipeline (`PipelineParallelGrid`), unlike the
tester's imitation. The imitation is still handled, because its first save has more files than it records. The source also shows that experts form no full grid
with `mp_rank` unless expert tensor parallelism is on. The first version of this fix waited for that grid; now each expert needs only as many files as any other.
Neither DeepSpeed nor Transformers was run for this fix, because they could not be installed.

## Cost

A push starts 1 s after the last write. A watcher that runs as another user than the job no longer pushes a single file in an unknown format. With
`--marker`, a tensor file that the job adds later may make the first checkpoint wait until the marker is touched or a second one has the same files.

## Test

`tests/system/test_watch_rules.py` has each case, and `test_watch_random.py` random jobs.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.

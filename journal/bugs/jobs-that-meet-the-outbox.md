# What real jobs broke in the outbox, `watch` and the Python package

Found on real processes, with scripts and commands as users write them. Each row has a test.

| Symptom | Cause | Fix | Rejected |
|---|---|---|---|
| `torch.save("resnet50.pt")` and a commit, twice, with the node down: the first entry was lost, and blocked all later ones. | Any digit counted as a step, so the file was linked. `watch` always linked. | Link only a labeled step or a plain number. `watch` uses the same rule. | A trailing number: `llama-3.pt` and `run_1` have one. A needless copy costs only time. |
| A reused checkpoint with a symbolic link was damaged by the next save. | `obt commit` links the target. The hook neither followed directory links nor detached targets. | It does both. | |
| Under `--keep-latest 1`, a final model superseded the only resumable checkpoint. | Both were entries of one count. | The outbox spares the newest resumable entry. The drainer sends weights without `keep_latest` while a resumable push waits. | Never superseding with weights: a job that saves only weights would fill the node. |
| `Trainer.save_model()` failed the job. | Every file that changed during the save was taken for a part of the model, such as `watch`'s state. So were logs. | Omit hidden children, and files that were open for writing before the save. | A lease probe: NFS refuses it for every file, which would omit the weights. |
| `chmod +x` on a committed checkpoint blocked the outbox. | Links share their mode, which is in the tar archive's checksum. | The record lists the executable files. | |
| The first drainer could not start on a full disk. | It wrote the file `stream`. | It continues without that file. | |
| After an upgrade from 0.4.0, each pushed DCP checkpoint had "changed", and `--once` gave 5. | The time that was read from the old record ignores hidden files, so also `.metadata`. | Use the marker's time too. | The first guess was that the field covers only tensor files. |
| A SIGTERM handler saved to the path of an interrupted save, and the job exited with 0 and no commit. | Its save looked like a nested one. | `SystemExit` during a save counts as a failed commit. | Committing: the inner save may really be a part. |
| `watch` said nothing about a save that rotation deleted within 5 s. | The report of an unfinished save is delayed. | It is printed at the deletion. | |
| `link/../step-1` named another directory. | `abspath()` is lexical. | Resolve such paths. | |

## What the files can show

A Trainer checkpoint whose copy stopped after `trainer_state.json` and the weights was pushed. `training_args.bin` records `save_only_model`,
so `watch` now requires the optimizer, the scheduler and the random state unless that is true. Nothing lists a tokenizer or a callback's files.

A save that overwrites an uncommitted one of the same step, and crashes between two files, stays invisible. Both have the same step, names and
shapes, and no file of Trainer or DCP has a digest of another. The same bytes could be one save with a slow rank.

## What held

For 20 s, three writers, two drainers and the node were killed at random: of 631 commits, 311 ended with status 0, and all of those were archived whole,
once and in order. `watch --framework` archived 4 of 4 checkpoints of real two-rank Trainer, Lightning and DCP jobs, byte for byte. With ten Trainer saves in
about a second and `save_total_limit=1`, the launcher archived 10; `watch` archived 5, named 3 and never saw 2.

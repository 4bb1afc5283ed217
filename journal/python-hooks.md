# Hooks that commit a job's checkpoints

## Problem

`watch` inferred the end of a save from file times. With real frameworks it archived one rank of a DCP save as `latest`, and 1 of 10 checkpoints
under fast rotation. Only the writer knows when a checkpoint is whole, so the writer must commit it, and users do not want to edit their jobs.

## Getting into every process

| Option | Result |
|---|---|
| Public callbacks | They need a change to the job. Trainer's `on_save` follows no barrier and misses the SIGTERM save; Lightning's runs before an asynchronous file exists. |
| `runpy` in the launcher | It misses the ranks that Lightning or `multiprocessing` start, and DCP's writer process. Under `ddp_spawn`, rank 0 is such a process. |
| A parent that waits for the job | `torchrun` and a terminal signal the process group, so a forwarded signal arrives twice. Lightning's handler runs a collective each time. |
| `exec`, with a `sitecustomize` on `PYTHONPATH` | Chosen. Signals, `sys.argv`, `__main__` and tracebacks are the job's own, and every descendant has the hooks. |

The first three were rejected by reading, not built. With `exec`, the final drain is an exit handler, which cannot set the exit status: Python ignores
`SystemExit` there, and `os._exit()` drops the job's buffered files. It registers `_exit` with the C library instead, which runs after Python's finalization.

A commit outlives a killed job, and DCP's writer process is terminated at exit. So a shell around `obt commit` logs its exit status, and the launcher and
`restore()` read that log.

## One protocol for all frameworks

Each hook is the same `Save`: rank 0 prepares the path, all ranks write, all report which files they see as written, and rank 0 commits. That comparison
finds separate disks for every framework, without parsing DCP's `.metadata`. The only collective is `all_gather_object`, because an asynchronous save runs
beside the training loop, where `barrier()` could select NCCL. A save below an open save's path is part of it.

What reading the frameworks changed:

- A barrier in Trainer's SIGTERM save can deadlock. Each rank has its own timer and checks it at several points of a step, so one rank can wait in the save
  while another waits for its gradients. The ranks now agree at each step's end, only if that option is on.
- That save has `checkpoint-is-incomplete.txt` until after `_save_checkpoint()` returns, and `on_save` callbacks add files later still. Both delay the commit.
- Jobs call `save_model()` on rank 0 alone, so its hook has no collective. It commits the children that the call changed, by copy.
- A final model is `latest`, but cannot be resumed. A second stream would hide it from `obt get .../latest`, so it has a name prefix, which a pull
  shows before its data arrives.
- My first rule refused only DCP saves without rank 0. With `no_dist=True` on every rank, rank 0 then committed its part before another rank failed. Now a
  DCP save needs all ranks, or `obt.checkpoint()`.

## When a DCP checkpoint ends (replaced)

The first hook committed when `dcp.save()` returned. It missed the files that a job writes next, and archived `step-5/model` and `step-5/optimizer` as two checkpoints.

| Option | Verdict |
|---|---|
| Commit again at the next save | The incomplete one is `latest` meanwhile, and every checkpoint that gets evaluation results is repeated. |
| Commit only at the next save | It delays each checkpoint by a whole interval. |
| Commit at the next forward pass | Jobs evaluate between a save and its metrics file. |
| Commit at the next optimizer step, the next checkpoint or the exit | Chosen. The state has changed then, so no later file belongs to it. It costs one training step. |

Ranks reach that point at different times after `async_save()`, and at the exit the process group is gone. So each rank finishes the save in a thread, through the key-value store.
The writer's process no longer needs a hook that commits. Two saves without an optimizer step between them can also be one state saved twice, as `step-5` and `best`; the keys of
their state tell that. A job that ends with an exception between a save and its next step loses that checkpoint, and says so.

Two mistakes hung the tests. Only rank 0 has Lightning's asynchronous writer, so the ranks ran different collectives. And a signal handler's save waited for the save that it had
interrupted; that one I found by reading, like a third: the store shows no rank's death, so the next save waited for the previous commit until the
process group's timeout. That wait now repeats a collective.

## A kill before the deferred commit (replaced)

Deferring lost the checkpoint of a preemption handler that calls `dcp.save()` and then `os._exit()`, without a message.

| Option | Verdict |
|---|---|
| Wrap `os._exit()` | It misses signals, makes a watchdog's exit wait for other ranks, and commits half a step if it is called between two saves. |
| Commit at once if the checkpoint looks like the previous one | It omits a file that only some checkpoints get, and precedes a rename. |
| Record the commit when the save returns, and let another process finish it | Chosen. A job that is not killed behaves as before. |

The first two were rejected by reading. The record is complete only if this disk has the previous checkpoint's part paths, state keys and file names, with numbers masked.
So it needs no collective: the disk reuses its previous rank, and the step is complete only if every disk decides alike. A file that appears later may be truncated, so any
change after the save's return makes it a report. A shell between the job's pipe and `obt watch --until-eof` finishes the record, and the next launch does if that shell has died too.
The record is not synced, so a power loss can still lose it. The same comparison now stops `sys.exit()` between two saves from committing the first alone.

A launch's first checkpoint has nothing to compare with, and is only reported: a kill after its last save and a kill between two saves leave the same evidence. An earlier launch is no
reference, since the script may have changed. The record of `async_save()` in a writer process is never complete, because the hook learns of its end only after the job does.

## Files outside the save (replaced)

After ranks swapped disks, both disks committed a file that one rank writes just before the save, and each restored its own version. A disk now omits a file that is older than
its launch if another disk's launch has written that name. Each disk compares only with its own clock. If no rank rewrites the file in a launch, both versions are still committed.

Archiving the parent of `last/model` for the sake of `last/scheduler.pt` would change what `restore()` returns, also for a job that only writes a log beside `output/latest`.
So an empty marker file in the checkpoint names the directory to return. Files beside `step-5`, or in the working directory, are still only named: they are usually
the whole job's, and including them would change every such job's archived layout. Files that precede the save cannot be told from other checkpoints' files.

`restore()` before the process group can still give disks different steps, which the first save refuses. Ranks have no channel then: Lightning has not even started the others, and a refusal
would break its jobs. A comparison in the store at `init_process_group()` would fail earlier, but `torchrun` can keep that store across restarts, so a stale key could fail a correct job. It was not built.

## A DCP save is its commit

The three sections above describe a design that is gone. It inferred a checkpoint's parts and its end from optimizer steps, state keys and the previous checkpoint's
names, and left three known issues: late files were omitted with only a message, a killed first save was lost, and files beside the directory were taken or not by its name.

| Option | Verdict |
|---|---|
| Defer, and fail on every doubt | A kill after a launch's first save still loses it: nothing tells it from a kill between two parts. |
| Commit at once, and again if files follow | The incomplete step is `latest` between the two, at every checkpoint, and `prune` would delete the last whole one for it. |
| Commit at once, and fail a job that continues the checkpoint | Chosen. Such a job fails at its first checkpoint, and needs `with obt.checkpoint(path):`. |

The first two were rejected by reading. The cost is real: a job that writes a file after `dcp.save()`, or saves two parts, ran unchanged before. Its one incomplete step stays in the
archive, and the error names it. A kill between the save and the late file leaves the same step as on the job's own disk.

The commit now runs inside `_save_state_dict()`, in whichever thread or process DCP calls it, on that call's process group. That removed the commit thread, the ranks' protocol
through the key-value store, the pending records with their shell, and the restore markers. The writer process reports the committed listing in a file: a listing that the caller took in a future's
callback could already include a late file, because waiters wake before callbacks run.

A job may rewrite `last/scheduler.pt` for its next save to `last`, and that looks like a late change of the previous one. It is allowed for a file that this launch had written before the previous
save too. A job that writes it after its saves fails at the first, where the file is new or of an earlier launch.

A file that no rank has written in this launch is hashed, if another disk or the restored checkpoint may have it too, and two versions fail the save. Refusing every such file would stop
jobs that write a configuration once, and jobs whose killed save left a temporary file. Omitting directories that only another disk had written also omitted new files in them, so the rule is now by exact name.

`restore()` before the process group now creates a temporary one from the `env://` variables. `torchrun` can keep its store across restarts, and its restart count differs between hosts, so the ranks
agree on a new key prefix by a handshake. Lightning's own launcher and SLURM set no `RANK`; there each satellite still restores alone, and the first save compares the results.

## The commit is held until the job has moved on

A job that continues its checkpoint [no longer fails](steps-and-exports.md), and only the leader decides on the hold.

An independent test found that the incomplete step above is a wrong answer: it is `latest`, another satellite restores it without an error, and retention can delete the last
whole step for it. The job's failure does not help a launch that a scheduler starts elsewhere.

| Option | Verdict |
|---|---|
| Push a conflicting file for that rank afterwards | Rejected by reading: the step is `latest` until that file arrives. |
| Commit the whole directory at the optimizer step instead of failing | Not built. It needs a collective in an optimizer hook, or the protocol that was just removed. |
| Capture at once, and hold only the commit point | Chosen. |

`obt commit --hold` reads a FIFO that every rank of the disk has open. A rank checks the directory and closes its end at its next optimizer step, save or exit, or cancels. The
commit process outlives a killed job, sees an empty input, looks for added files itself, and commits, so a killed first save is still archived. A rank that commits alone or exits waits 5 s
for the others and then overrides them, because they may wait for it in a collective.

The cost: the push begins one optimizer step later, or at the next save in a job without a `torch.optim` optimizer. A power loss or the kill of a whole container in that interval loses
the checkpoint, which the drainer reports as interrupted. A file that the job adds after that step still leaves an incomplete step in the archive, and a failed job.

## Reused names: link, and copy only before an overwrite

The starting design copied a reused name at each commit. Since the hook also runs before the save, it links instead, and replaces a file by a copy only if
the outbox still holds it when the next save begins. If the directory has files that the save did not write, `obt commit` decides by the name.

`benchmarks/hook_cost.py`: 4 GB of bf16 from two DCP ranks, four cores, ext4, a load average of about 60 from other work. Hook and push alternate.

| Case | Hook, s | `obt push`, s | Ratio |
|---|---|---|---|
| New name | 0.038, 0.035, 0.049 | 4.41, 5.87, 5.22 | 0.9%, 0.6%, 0.9% |
| Reused name | 0.050, 0.075, 0.056 | 5.30, 5.42, 4.76 | 1.0%, 1.4%, 1.2% |
| Reused name, node down | 1.76, 3.84, 1.99 | 4.11, 5.67, 5.82 | 43%, 68%, 34% |

The target is 10%. The last row misses it, and is what always copying would cost. Unlinking the old files would avoid that copy, but the hook cannot know
which files the next save rewrites, and a crash would then leave the job without its own checkpoint. A save also waits for the previous commit's checksums;
the benchmark leaves time for them, as a real interval does.

Now the drainer makes that copy between the saves, and only while the node is down: it replaces the outbox's links to a reused name by copies. With the same method:

| Case | Hook, s | `obt push`, s | Ratio | Interval that it needs, s |
|---|---|---|---|---|
| Reused name, node down | 0.014, 0.014, 0.016 | 6.67, 7.47, 4.85 | 0.2%, 0.2%, 0.3% | 7.7, 5.8, 5.1 |
| The same, without an interval | 2.63, 2.92, 2.26 | 7.42, 5.15, 4.50 | 35%, 57%, 50% | |

A job that saved again before that copy ended still copied. Now DCP's own writer unlinks each file just before it opens it, which loses nothing that its truncation would keep.
Lightning's writes a sibling and renames it. The wait for the previous commit's checksum, which the earlier benchmark left out, has moved behind the write. Two saves without an interval, node down, at a load average of 55 to 85:

| Writer | Hook, s | `obt push`, s | Ratio |
|---|---|---|---|
| DCP | 0.051, 0.067, 0.066 | 8.09, 5.21, 5.40 | 0.6%, 1.3%, 1.2% |
| Lightning | 0.047, 0.075, 0.047 | 3.52, 5.60, 3.80 | 1.3%, 1.3%, 1.2% |
| `torch.save()` in `obt.checkpoint()` | 3.87, 3.01, 2.93 | 5.71, 5.38, 6.11 | 68%, 56%, 48% |

The last still copies. An unknown writer may open a file from C++, which no Python hook sees, and may append to it or read it first.

One small file of the job's own in a reused directory used to make `obt commit` copy all of it. The hook now holds such files open for writing during the capture, so only they are copied.

## Restore

The job's own directory is the fast source: a pull of 40 GB takes hours of uplink. It is used only if the commit succeeded and each committed file has its
size, time and inode. Trainer's rotation can delete the last whole checkpoint before a slow rank has finished the next, so the archive is needed too.

Ranks agree through a lock and a record in the outbox, not a collective: Lightning jobs call `restore()` before there is a process group, and a wait for a
contact exceeds any collective's timeout. The next save compares the ranks' results, in case they do not share the outbox.

The first version trusted an outbox that had a history, and so returned an older checkpoint to a job that came back to a satellite. No satellite can know that without
asking, so `restore()` now asks for the [group's](groups.md) `latest`, and a restart costs a contact. `--restore-from outbox` lets the user state that the job has not moved.

I expected the pull of a deleted sequence number to be refused, like an unknown one. It is `failed`, and blocks its stream until it is abandoned.

## Checking the tests

I removed 14 mechanisms one at a time, such as the barrier, the copy before an overwrite and the agreement on SIGTERM. Without that agreement, the
test's job did not finish. One removal passed: `restore()` need not wait for a small push, which wins the race. That test now has a large one behind a closed link.

Two runs of the suite had one failure each. The one whose log I kept had a rank abort at exit, with "terminate called without an active exception". I first
suspected a port collision. The cause is in PyTorch: while a model references the process group, `destroy_process_group()` leaves gloo's threads running, and
one that takes the GIL during Python's finalization aborts the process. With those threads at idle priority, a script without this package aborted in 44 of 77 runs,
in 46 of 69 with a final `barrier()`, and in 0 of 74 once it deleted the model. The hooks put a collective near each job's end, so an exit handler now waits for
those threads. With that handler, the first script aborted in 0 of 136 runs, against 42 of 75 beside it without.

## Not tested

conda-forge has DeepSpeed only as a CUDA build for PyTorch 2.3, and its dependency `hjson-py` could not be resolved here, so it has no hook. Nothing here ran on a GPU or with NCCL. Trainer's own FSDP mode was not run;
its test nests a DCP save in the same method.

# Which save is a step

## Problem

The hooks took every save for the job's next step. Real jobs also export weights, keep a best model or an average, and convert a base model, all through the
same functions. Each of those became `latest`, and retention deleted the steps behind it, with exit status 0. Meanwhile a job that wrote one more file after
`dcp.save()` was failed, although its checkpoint was whole a moment later.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Fail every save that differs from the first | An export is ordinary. |
| An argument that marks an export | It exists as the override, but an unchanged job has none. |
| Decide by the name | torchtitan exports its last weights under the name of a step. |
| Compare the state dict in the hook | It misses `torch.save()` in `obt.checkpoint()`, and a job that has moved has no earlier state dict. |
| Compare the files' own indexes with those of the previous step | Chosen. One reader serves every framework, DCP's writer process, and a restored step. |

`contents.py` reads the keys of DCP's `.metadata`, of `torch.save()` and of safetensors, with an unpickler that runs no code. `step_rules.py` then makes a save
an export if it precedes the launch's training, lacks the optimizer's state, or lacks keys or files. Keys cannot tell an average from the model, so the hook
also checks whether the saved tensors share memory with an optimizer's parameters. Names decide only what that leaves open, such as a first save named `best`.

The opposite error matters as much: if a job changes what it saves, and all later saves are exports, `restore()` stays at an old step. So a save with the
optimizer's state and the weights is a step if earlier steps had such a path, and one without it if it is the second in a row. A save that has lost the
optimizer's state never is; the message names the override.

## A DCP checkpoint is captured again

A late file used to fail the job, because the ranks have no collective in an optimizer hook. They need none: the reduction of the gradients has already
ordered every rank's writes before the leader's optimizer step. The leader cancels its held commit, and captures the directory again under the same label. A
disk that still lacks a file withholds only its own rank, which keeps the step incomplete in the archive.

## Wrong guesses

- I let every step replace the baseline. A best model with one more key, its loss, then made all later regular checkpoints exports. I found that by reading.
- I compared the name after a rename with the next temporary name, so `step-4.tmp` looked unrelated to `step-2`.
- A file that only the first checkpoint has made the second an export. The commit is now confirmed at the next save, unless a thread of the job may still write
  that file, or the job normally writes it late.
- A random sample of the generated jobs found two more faults. The stale late file of a killed save failed the restart's first save to that directory. And a
  nested save that only rank 0 renamed became a step without the other satellite's files; that now fails.

## Limits

A new job's first save has no baseline. Files of an unknown format are compared only by name and size. An optimizer step inside `torch.compile()` is not counted,
and ends no DCP checkpoint; it shows only that the job has trained.

## Cost

`benchmarks/hook_cost.py`: 4 GB from two ranks, four cores, at a load average of about 60 from other work. The hook and the push alternate.

| Case | Hook, s | `obt push`, s | Ratio |
|---|---|---|---|
| DCP, new name | 0.168, 0.127, 0.098 | 4.45, 5.75, 5.31 | 3.8%, 2.2%, 1.8% |
| Lightning, reused name, node down | 0.054, 0.090, 0.085 | 4.11, 6.24, 6.01 | 1.3%, 1.4%, 1.4% |
| DCP, reused name, node down | 0.099 | 6.26 | 1.6% |
| `torch.save()` to a reused name, node down | 4.45 | 8.10 | 55% |

[Earlier runs](python-hooks.md) had 0.04 to 0.08 s for the first three, and the same copy in the last. The hook's time is mostly fixed, so at 200 MB it was 13% to 24% of a push.
Not measured: a job's own large files in a DCP directory, which are now always copied.

# `watch` archived mixed and partial saves

**Found by** two models, which tested training jobs and the manual's caveats.

| Trigger | Result in 0.5.0 | Cause |
|---|---|---|
| A restarted job overwrites one file and crashes; or a copy writes its marker first and stops. | The save was archived, and `--keep 1` deleted the whole one. | 0.5.0 removed every rule about times, also those that only refuse. The manual listed both cases as undetectable, although a file was 5 s newer than the marker. |
| A DeepSpeed save has more rank files than its recorded count, and the next one lacks a slow stage. | 3 of 6 files were archived. | The comparison with siblings skipped rank files, because a count "proves" them. |
| A job saves `step-N/model` and `step-N/optimizer`, under `--keep-latest 1`. | Each optimizer superseded its own model. | Each directory with a marker was a checkpoint. |

**Fix.** A file that is newer than its marker refuses the save, for `--marker`, trackers, DCP and Trainer. Siblings are compared by all files that precede
the marker, with their numbers masked, and a rank count that a sibling contradicts exempts nothing. Parts below a step's directory are one checkpoint.
With `--pattern`, where they cannot be joined, `--keep-latest N` keeps (N + 1) x files per step - 1 files, which always include N whole steps.

**Wrong guesses.**

- Refusing every newer file would have broken the documented copy under a temporary name, since `cp -r` writes in any order. A rename after the last write
  shows in the directory's ctime, and lifts the refusal. A `chmod` looks the same, and then leaves only the checks of 0.5.0.
- I first required every part of the previous step. One step with an `ema` part then blocked all later ones. A part is now required if half of the other
  steps have it, on disk or among the last three commits.
- Holding the first step until a second one shows the parts would leave a job with one save unarchived. It is pushed at once, and again when it gains a part.

A model that tested this fix found two more. An `eval.json` after the marker made `watch` refuse every step, which 0.5.0 had archived; such results are
now exempt, unless the checkpoint has nothing else. And Accelerate's `optimizer_0` was no part, because of its number; one of up to two digits is now an index.

**Cost.** A save whose marker is not last is named instead of pushed. The first step of a job with parts can be pushed twice. A step with parts has a new
name in the archive. Retention still counts the files of `--pattern` singly.

**Tests.** `test_watch_displacement.py`. Four tests of `test_watch.py` and the random test wrote or dated files after their marker, and now end with it.

# A DCP step that lacked a file displaced the last whole step

Found by a model that tested the manual's caveats.

**How it showed.** A thread wrote `trainer.pt` beside `dcp.save()`, and once ended after the next optimizer step. Retention deleted the previous step for it.
After a kill nothing was reported.

**Cause.** The optimizer step released the commit whatever the directory held.

**Fix.** The commit stays held while it lacks a file of the previous step, and is captured again when that arrives. After a kill it is archived outside the
group. A launch's first step of a new job has nothing to be compared with, and displaces nothing; the hook learns its late files for the next.

**Cost.** A listing at each optimizer step while a file is awaited. A step whose file the job omits on purpose is pushed one interval later, once.

**Test.** The `background` and `late` cases of the generated jobs, and `tests/python/test_frameworks.py`.

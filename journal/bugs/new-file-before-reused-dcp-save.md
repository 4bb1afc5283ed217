# A new file in a reused DCP directory failed the job

Found by a model that tested the Python package.

**How it showed.** From its second save on, a job wrote `ema.pt` into `last` before `dcp.save()`. It failed with "the job wrote ema.pt after the DCP save".

**Cause.** Every later file counted as late, also after the checkpoint's end.

**Fix.** A file after the optimizer step belongs to the next save. One before it is captured again instead of failing the job. Only a job without optimizer
steps, for which the two cannot be told apart, still fails.

**Cost.** Late files are copied.

**Test.** `tests/python/test_frameworks.py`, and the `reused_late` case of the generated jobs.

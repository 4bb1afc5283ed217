# A conversion before `restore()` restarted the job at step 0

Found by a model that tested the Python package.

**How it showed.** A job converted its base model to DCP at each start. `restore()` returned that, and retention deleted the trained steps.

**Cause.** The converter ends in the hooked function, and its launch has the highest attempt.

**Fix.** The converter's output is an export, and so is a save before the launch has trained: see [the rules for steps](../steps-and-exports.md). `restore()`
also turns a held save of that kind into one.

**Cost.** A job without `torch.optim` whose path has no step number, and no name such as `last`, gets its first step at its second save.

**Test.** The `conversion` cases of `tests/python/test_generated_dcp_jobs.py` and `test_generated_other_jobs.py`.

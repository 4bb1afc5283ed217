# A save to a temporary name inside `obt.checkpoint()` became a step of its own, or hung

Found by a model that tested the Python package.

**How it showed.** With Fabric, the inner file outranked the whole checkpoint. With DCP, or an average that a Trainer callback saved, the job hung at its first
save.

**Cause.** Only paths below the open one counted as nested. The outer commit waited for the inner one, whose hold the same thread had yet to release.

**Fix.** Any save during an open one is nested. What remains outside the path afterwards is archived as an export. A signal handler's save is the exception; its
frame is recognized by having the interrupted frame as an argument. A label is now drawn at the commit, and no process waits for a hold of its own.

**Cost.** A walk of the stack at each save.

**Test.** `tests/python/test_job_faults.py`, and the `atomic` and Trainer cases of the generated jobs.

# `restore()` failed while the node was starting

Found by a model that tested the Python package.

**How it showed.** After a reboot, the job ended at once.

**Cause.** Its commands were not repeated.

**Fix.** They are, for 90 s, as at the exit.

**Cost.** With a node that stays down, the failure comes that much later.

**Test.** `tests/python/test_job_faults.py`.

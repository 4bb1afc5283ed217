# An evaluation beside a job made its restart return an older step

Found by a model that tested the Python package.

**How it showed.** The evaluation waited for a contact in `restore()` while the job saved two steps.

**Cause.** It recorded its result as the disk's newest checkpoint.

**Fix.** A restore records nothing if the newest record has changed since it began. Its ranks get the result through their collective.

**Cost.** None.

**Test.** `tests/python/test_job_faults.py`.

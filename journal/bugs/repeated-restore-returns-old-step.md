# A second `restore()` returned the first one's step

Found by a model that tested the clients.

**How it showed.** An evaluator that follows a run stayed at step 100. So did a new launch while a worker of the old one lived.

**Cause.** Ranks without a process group shared a result for as long as a lock was held, which named neither a launch nor a call.

**Fix.** Each rank of that launch gets the result once. Forked workers close the lock.

**Cost.** A repeated call needs a contact.

**Test.** `tests/python/test_job_faults.py`.

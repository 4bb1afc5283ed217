# A forked worker or a signal handler deadlocked a save

Found by a model that tested the Python package.

**How it showed.** A `DataLoader` forked while an asynchronous save started its commit; or a SIGTERM handler saved while the job waited for a commit.

**Cause.** `subprocess.Popen()` reads a pipe that the worker had inherited, and `Popen.wait()` holds a lock that is not reentrant.

**Fix.** `posix_spawn()` and `waitpid()`, without a lock. The shell ends its output with a line, so no reader needs the end of a pipe. My first version asked
for a new session, which conda's Python lacks; a new process group is enough.

**Cost.** None.

**Test.** `tests/python/test_job_faults.py`.

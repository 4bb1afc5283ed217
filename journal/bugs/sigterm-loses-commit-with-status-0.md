# A SIGTERM to all of a job's processes lost a commit, and the job exited with 0

Found by a model that tested the Python package.

**How it showed.** The signal ended a held `obt commit` and the shell that logs its status.

**Cause.** Only logged failures counted.

**Fix.** Both ignore that signal. The shell also logs the start, so a commit without an end is a failure.

**Cost.** Only SIGKILL ends a commit.

**Test.** `tests/python/test_job_faults.py`.

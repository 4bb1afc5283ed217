# `restore()` returned a step that `obt rm` had deleted

Found by a model that tested the Python package.

**How it showed.** After a rollback, the same satellite resumed from the deleted step, and any other from its predecessor.

**Cause.** Any local step that was not older than the archive's won.

**Fix.** It wins only if it is the archive's newest, or its push is pending and it continues that one. The pending pushes are read first, so that a push which
arrives meanwhile is not taken for deleted. A skipped local step is named.

**Cost.** Two local commands.

**Test.** `tests/python/test_job_faults.py`.

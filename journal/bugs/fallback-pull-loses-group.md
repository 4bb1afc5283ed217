# `restore()` returned one rank after a delta's base had failed

Found by a model that tested the core.

**How it showed.** A job had changed its restored files in place. The next pull fell back to the stored file, and its status had no `group`.

**Cause.** `find_fallback_content` built a new content without the group member, and the package took that for a single push.

**Fix.** It keeps the member. With a node of 0.5.0, the package repeats such a pull once, and then fails.

**Cost.** None.

**Test.** `test_step_is_whole_after_its_job_has_changed_the_restored_files` in `tests/python/test_job_faults.py`.

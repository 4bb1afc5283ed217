# A Trainer callback that renamed its checkpoint crashed the job

Found by a model that tested the Python package.

**How it showed.** The first save failed with advice about asynchronous writers.

**Cause.** The commit follows the callbacks, and looked only at the old path.

**Fix.** A descriptor of the directory follows the rename. A barrier before the callbacks keeps one rank from renaming it while another writes.

**Cost.** Two collectives for each checkpoint.

**Test.** The Trainer case of `tests/python/test_generated_other_jobs.py`.

# An export of the weights became `latest`, and retention deleted every resumable step

Found by a model that tested the Python package, and by one that followed field reports.

**How it showed.** A job ended with a model-only DCP or Fabric save, or saved its best model. It exited with 0, and `--keep 1` left only that.

**Cause.** Every hooked save was the next step, unless Lightning or Trainer called it weights-only.

**Fix.** A save is compared with the previous step: see [the rules for steps](../steps-and-exports.md).

**Cost.** The hook reads the index of each file. A job that changes what it saves can have one checkpoint archived outside the group.

**Test.** `tests/python/test_generated_dcp_jobs.py` and `test_generated_other_jobs.py`.

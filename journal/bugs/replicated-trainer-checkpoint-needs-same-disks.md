# `save_on_each_node` could not resume on another number of satellites

Found by a model that tested the Python package.

**How it showed.** `restore()` failed with "different files training_args.bin".

**Cause.** That file records the process index, and any difference between ranks was refused.

**Fix.** If every rank has a `trainer_state.json`, each is a whole checkpoint, and the lowest rank's files are taken.

**Cost.** None.

**Test.** The Trainer case of `tests/python/test_generated_other_jobs.py`.

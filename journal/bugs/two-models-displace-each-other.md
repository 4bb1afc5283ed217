# An actor and a critic in two directories displaced each other

Found by a model that tested the Python package.

**How it showed.** Each was saved as `{"model", "optimizer"}`. They became two steps, and retention deleted every actor.

**Cause.** Two saves with a common top-level key counted as one state that is saved twice.

**Fix.** The hook finds the optimizers whose tensors a state shares memory with. Saves of different optimizers that train at the same time are parts: the second
call fails with the remedy, and the first is cancelled if it is held. Where the tensors are copies, a second directory with the step's name is an export, and
displaces nothing.

**Cost.** A walk of the state at each save.

**Test.** `test_dcp_checkpoint_includes_what_its_job_adds_and_a_step_in_two_paths_fails` in `tests/python/test_frameworks.py`.

# A save of the untrained model became `latest`

Found by a model that tested the step rules. A job saved `initial` through `get_state_dict()` before `restore()`. Its relaunch resumed at step 0, and retention deleted its progress.

**Cause.** `get_state_dict()` calls `optimizer.step()` with lr=0 to create the state, and the hook counted that as training. The generated jobs' conversion used `model.state_dict()`.

**Fix.** The hook ignores a step below PyTorch's `_init_optim_state`. A learning rate of 0 is no criterion, because a warm-up starts with it. Each optimizer step now reads 12 stack frames (not timed).

**Test.** `test_initialization_of_the_optimizers_state_is_no_training`.

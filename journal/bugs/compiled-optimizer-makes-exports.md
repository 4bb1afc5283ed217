# With a compiled optimizer, every other save was an export

Found by a model that tested the step rules; 0.5.0 did not have it. `restore()` returned save 4 of 5.

**Cause.** The hook counts no step inside `torch.compile()`, so each save to an unnumbered name seemed to precede training. The second in a row was a step, which cleared the record of the first.

**Fix.** The compiled hook sets a flag, which it never reads, so that it causes no recompilation. Also, no save precedes training if this launch has saved a step of its series.

**Test.** `test_compiled_optimizer_step_is_training`.

# After restoring a best model, no save was a step

Found by a model that tested the step rules; 0.5.0 did not have it. A move restored `model_best.pth.tar`, which had one more key than `checkpoint.pth.tar`, and `restore()` stayed there.

**Cause.** A restored baseline knows no earlier series, and the other ways back needed a regular checkpoint's name, which allowed only one extension. No test moved a job after a best model.

**Fix.** The name may have several extensions. Under any name but an export's, weights with optimizer state are a step after a best model, and at their second save after another restored irregular name.

**Test.** `test_saves_are_steps_after_a_move_has_restored_a_best_model`.

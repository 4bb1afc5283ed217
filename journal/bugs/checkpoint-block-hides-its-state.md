# In `obt.checkpoint()`, a second model or an earlier state displaced the step

Two finds of a model that tested the step rules. A GAN saved its networks in two blocks, and retention kept only the second. Another job wrote a copy of its first state to `best.pt` at its end, which became `latest`.

**Cause.** Only the hooks of DCP and Fabric saw the saved state, and the files' keys were equal. The tests of both cases used DCP.

**Fix.** The block summarizes what `torch.save()` receives. The second model fails with the remedy, as with DCP. A save with an export's name is an export if it has copies of the trained parameters, or if another save already has that optimizer step.

**Limits.** A job that copies every state to the CPU shows neither its second model, nor a best state that it writes after further training. The walk over the state was not timed.

**Test.** `test_earlier_state_is_an_export_and_a_second_model_is_refused`.

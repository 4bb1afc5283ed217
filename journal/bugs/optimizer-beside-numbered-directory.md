# No step had the optimizer that lay beside DCP's directory

Found by a model that tested the step rules. DCP wrote `output/3/model`, and `torch.save()` wrote `output/3/optimizer.pt`. The job printed one warning, and exited with 0.

**Cause.** A step's directory is recognized only by a label such as `step`. The tests had only such names.

**Fix.** The checkpoint is canceled when it ends, and the job fails with the remedy. I did not take `output/3` for the checkpoint: the number may be a seed or a job id, and `restore()` would then return another path than that job expects.

**Limit.** Other files beside the directory still get only the warning.

**Test.** `test_optimizer_beside_a_model_in_a_numbered_directory_fails_until_the_job_encloses_both`.

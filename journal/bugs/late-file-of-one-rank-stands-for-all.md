# One rank's late file completed a step

Found by a model that tested the step rules. Two ranks wrote `rng_state_RANK.pt` after `dcp.save()`, and SIGTERM came between the two. That step displaced the whole one.

**Cause.** The awaited names have their numbers masked, so one file matched for all ranks. In the generated jobs only rank 0 wrote a late file.

**Fix.** The baseline counts the files of each masked name. A step needs as many, up to the disk's number of ranks, so that a job may shrink.

**Limit.** If one rank writes its file while `async_save()` runs, that name is not awaited at all.

**Test.** `test_step_waits_for_the_late_file_of_every_rank`.

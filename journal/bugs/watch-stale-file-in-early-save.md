# After an early save, `latest` kept the previous `ema.pt`

Found by the `upgrades` tester, a model, in [an earlier fix](watch-stale-file-regressions.md). Partly open.

**How it showed.** A DCP job rewrote `ema.pt` 5 s after each marker. Its final save began 2.5 s after the previous `ema.pt`. `watch` pushed the mixture without a message, and never the whole save.

**Cause.** A file belonged to the save that is nearer in time, whatever the earlier saves had shown.

**Fix.** A file that was stale in the previous save is stale again if it followed that save within half of the interval before it. Without that limit, one slow save of a job that begins each save with `ema.pt` would
cause a mixture to be pushed after every later save.

**Open.** If the previous save was early too, or the file was not stale in it, the nearer save still decides. The timestamps then fit a job that begins each save with that file, for which a second push would be a mixture.
`watch` names the rewrite, and `--once` exits with 5 for a tensor file. `touch` the marker to push the checkpoint again.

**Cost.** After a slow save, a job that begins each save with its own file can have one more mixture pushed, which its next save replaces. If the job crashes first, the mixture stays `latest`,
as the `repairs` tester, a model, showed; 0.3.0 kept the whole save. The fix stays, because its bug took no crash. `test_crash_soon_after_a_slow_save_leaves_a_whole_checkpoint` is expected to fail.

**Test.** `test_tensor_file_stays_stale_in_an_early_save`, whose second case is expected to fail, `test_sidecar_stays_stale_in_an_early_save` and
`test_tensor_file_that_begins_each_save_stops_being_stale_after_a_slow_save`.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.

# After an upgrade, `watch --once` refused saves whose `ema.pt` follows the marker

Found by the `saves` tester, a model. Partly open.

**How it showed.** A DCP job saved into one directory, and rewrote `ema.pt` 3 s after each marker. 0.3.0 pushed each save. After the upgrade, `--once` named the file and exited with 5 each time.

**Cause.** Only an earlier push with the same files before its marker shows that the job writes the others after it. A state file of 0.3.0 has no layouts, and its conversion recorded none.

**Fix.** The conversion keeps the layout if the directory is unchanged since its push, and exactly the job's own files follow the marker.

**Open.** If the job has saved again before the new `watch` first runs, the old state file does not show which files followed the marker. The timestamps also fit a job that begins each save with
`ema.pt` and has crashed, where a push would make a mixture `latest`. So `--once` still refuses, with status 5. Run it once before the next save, or run `watch` without `--once`.

**Cost.** None.

**Test.** `test_tensor_file_follows_each_marker_after_an_upgrade`. Its second case is expected to fail.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.

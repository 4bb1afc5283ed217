# An identical rewrite of a stale sidecar hid its next rewrite

Found by the `upgrades` tester, a model, in [an earlier fix](watch-stale-file-regressions.md). Partly open.

**How it showed.** A stale `progress.json` was pushed, rewritten with the same bytes 3 s after the marker, and with those of this save 3 s later. `latest` kept that of the previous save.

**Cause.** The identical rewrite erased the note that the file was stale.

**Fix.** The note stays. Another note records the mtime at which the content was identical.

**Open.** If the identical rewrite precedes the push, the file's mtime follows the marker, so it is not stale, and `watch` only names its next rewrite. A comparison with the content of the previous push was not tried:
it would also match a constant file, whose next rewrite may be the start of the next save.

**Cost.** One note in the state file for each identical rewrite within 30 s of the save.

**Test.** `test_identical_rewrite_of_a_stale_sidecar_does_not_hide_the_next_rewrite`. Its second case is expected to fail.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.

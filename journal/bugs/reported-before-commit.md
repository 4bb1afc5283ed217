# States and `drain` were reported before they were durable

Found by the `durability` tester, a model, at the start of the round.

**How it showed.** `wait` said `abandoned` of a push that was published after a power loss, and `status` listed a push that then vanished
(`status_reports_uncommitted_state`). A power loss undid `drain` (`drain_confirmed_before_commit`).

**Cause.** Only the command's own reply waited for the commit, and that of `drain` did not.

**Fix.** The catalog keeps a transfer's last committed status until its submission, revision or outcome is committed. `status` and `wait` wait up to 1
s for that, and otherwise show the committed one, so that they still show the problems of a failing disk. `drain` waits for a commit.

**Cost.** A status that has just changed takes one commit longer. The counts by state can be ahead of the listed transfers.

**Test.** `test_status_shows_no_change_before_its_commit` and `test_drain_returns_only_after_its_commit`.

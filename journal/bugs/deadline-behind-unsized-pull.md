# A deadline was admitted behind a pull of unknown size

Found by the `core` tester, a model.

**How it showed.** A pull behind a restore that was still being encoded was `on_track`, and then `late`.

**Cause.** A restore has its ticket before its size, and the schedule books a pull without a size as empty.

**Fix.** A pull with a deadline is admitted once all earlier pulls of its stream have sizes.

**Cost.** Such a pull is admitted or refused later.

**Test.** `test_pull_is_not_admitted_before_its_predecessor_has_a_size`.

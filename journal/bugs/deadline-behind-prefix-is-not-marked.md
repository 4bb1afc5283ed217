# A deadline of a prefix, or behind one, was never infeasible

Found by a model that tested the relays.

**Cause.** Deferred requests were not in the schedule. One with `--if-infeasible refuse` behind a prefix was always refused instead.

**Fix.** They are booked and admitted like any pull of unknown size. A deadline behind a prefix releases its shards, whose sizes the
admission needs.

**Cost.** Such a prefix has up to 250,000 open pulls instead of 1,024.

**Test.** `test_deadline_before_the_next_pass_is_infeasible_at_once`.

# The mirror took the restore of a group's rank for a shard

Found by a model that reviewed the design.

**How it showed.** Only by reading: the pull was confirmed before its `restores/` record was in the mirror.

**Cause.** The test was the prefix `objects/`.

**Fix.** It is `parse_restore_request()`, as elsewhere.

**Cost.** None.

**Test.** `test_mirror_trust.py::test_confirmed_restore_of_a_rank_has_its_reference_in_the_mirror`. It also passes on 0.5.0, for a reason that was not traced, so the fault rests on reading.

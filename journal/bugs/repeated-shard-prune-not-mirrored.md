# A repeated prune of shards succeeded without the mirror

Found by a model that tested the mirror.

**How it showed.** The first prune failed on a read-only mirror, and the second exited with 0. A promotion brought the shards back.

**Cause.** A call confirmed only what it had deleted itself. `abandon --lost` did the same.

**Fix.** A prune ends by confirming each name of its prefix that only the mirror lists, and `abandon --lost` by confirming the deletion log.

**Cost.** One more listing of the prefix in each store.

**Test.** `test_mirror_trust.py::test_repeated_shard_prune_succeeds_only_once_the_mirror_has_the_deletion`.

# A move to a bucket of the same name left the former store usable

Found by a model that tested the stores.

**How it showed.** A gateway with the earlier cluster file acknowledged a put that the fleet never saw.

**Cause.** A gateway remembered its `store` without the endpoint, so it logged no move.

**Fix.** It remembers both. Still open: no move is logged if no gateway on the new store remembers the former one, as with empty data directories or a move during the upgrade from
0.5.0. The copy's cursor could show such a move, but a new gateway that is started on a backup would then log one before it has compared any receipt, and could stop the whole
fleet. That was not built.

**Cost.** One record when a gateway changes to another endpoint of the same bucket.

**Test.** `test_mirror_copies.py`: `test_former_bucket_of_the_same_name_confirms_nothing`.

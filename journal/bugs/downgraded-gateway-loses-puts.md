# A gateway that goes back to 0.3.0 loses its puts (open)

Found by the model that wrote [shard-versions.md](../shard-versions.md), after the `uplink` tester's finds.

**Symptom.** Once the layout has changed, a 0.3.0 gateway still starts. It misses new shards, and its put of a name that has a version is confirmed, but stays hidden.

**Cause.** Release 0.3.0 has no format version for the store as a whole, and its put of a small shard reads nothing that could stop it.

**Considered.** An unreadable name stops only its listings and its collector. It removes an unreadable collector lock. Letting the later time
win would make a clock decide between two puts, and would not correct its reads. None of these fixes it.

**Test.** `test_downgraded_gateway_confirms_no_put_that_is_lost` in `tests/system/test_shard_upgrade.py`, which is expected to fail.

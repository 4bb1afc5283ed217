# Shard `prune` deleted the mirror's last intact shard

Found by a model that tested deletions. A bit of the newest shard flipped in the mirror, `prune --keep 1` exited with 0, and after a promotion no shard was readable.

**Cause.** `prune` hashed the kept shards only in the primary. Its confirmation in the mirror trusted a location record. No test damaged a shard in a mirror.

**Fix.** A confirmation hashes a payload that the mirror already has, and repairs it from the primary. `prune` confirms the kept shards before it deletes, so a failed repair deletes nothing.
A put of content that the mirror already has gets the same check. Holding the tombstone back, as a backup does, would have left the damage in place.

**Cost.** One read of each kept shard from the mirror for a `prune` that deletes, and one for such a put.

**Tests.** `test_shard_prune_repairs_the_successor_in_the_mirror`.

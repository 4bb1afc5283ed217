# A backup beside `put` and `prune` restored to no shard of a prefix

Found by the `operator` tester, a model.

**How it showed.** `put model/2` and `prune shards/model/ --keep 1` ran during a copy, which exited with 0. The backup had the retirement of `model/1`, but
not `model/2`. After a restore, the gateway finished that deletion.

**Cause.** The copy listed the retirements and deletions after the names, so they could delete a shard in favor of one that it had not seen.

**Fix.** It lists them before each listing of the names, and copies only those. The deletions of release 0.3.0 had the same fault, and use the same list.

**Cost.** Two more listings in each further pass over the names.

**Test.** `test_deletion_after_the_last_listing_of_names_is_not_copied`.

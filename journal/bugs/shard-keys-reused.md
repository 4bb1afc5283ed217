# A deletion, or a repeated or late request, destroyed a later put

Found by the `s3` and `pulls` testers, models, at the start of the round (`prune_deletes_concurrent_put`, `repeated_location_write_destroys_shard`,
`repeated_delete_removes_new_shard`, `late_collector_delete_destroys_shard`, `paused_collector_deletes_new_shard`, `stale_replacement_reverts_put`,
`repeated_name_write_hides_shard`, `concurrent_equal_puts_fail`).

**Symptoms.** `prune --older-than` beside `put --each` deleted 14 to 23% of the shards just confirmed, with no fault. One lost response, late request or
paused collector made a confirmed shard unreadable, absent, older or missing from its prefix. Concurrent puts of equal content failed.

**Cause.** A name and a location each had one key, which was replaced and deleted without a condition.

**Fix.** No such key is used twice: see [shard-versions.md](../shard-versions.md).

**Cost.** A new layout, which release 0.3.0 cannot read, and slower puts and reads; that entry has the figures. Equal content is stored twice until
the next collection. In 0.4.0 the old faults remained possible beside a gateway of 0.3.0. That ended with
[mixed gateways](../store-migration.md).

**Tests.** `tests/archive/shards/shard_fault_test.cpp`, which is seeded; `tests/system/test_shard_faults.py`; `tests/system/test_store_migration.py`.

# The collector deleted the content of a pull that it had not heard of

Found by the `s3` tester, a model, at the start of the round (`lost_ticket_response_lets_collector_delete_pull`). [shard-collection.md](../shard-collection.md) had accepted the risk.

**Symptom.** After one lost response to a ticket's write, and a replacement of the shard, the pull was `failed` as `data_lost`.

**Cause.** The collector relied on hearing of every pull within 10 s.

**Fix.** Before it deletes, it reads every pull log to its end. A gateway marks the index of its next record before it looks shards up. If the
end of a log is marked, the collector appends an empty record, so a late ticket is rejected and looked up again.

**Cost.** One more write before each record with tickets, and one more listing every 10 s.

**Test.** `test_pull_whose_ticket_is_late_gets_content_that_exists` in `tests/system/test_shard_faults.py`.

# Leads without a cause or a test

Testers, all models, saw these but could not repeat or trace them.

| Tester | Lead |
|---|---|
| `core`, `deadlines` | Two admitted transfers were late with stations of 4 MB, one of them wiped. So were 2 of 9,376 without a fault. `benchmarks/random_deadlines.py --first-seed 5001` missed none of 771; [earlier misses](../routing.md#the-remaining-missed-deadline) at a similar rate came from bursts of loss at the end of a pass. |
| `operator` | A restore that lacked only deletion records listed no `store_rolled_back` within 4 s, while two gateways' listings differed. With one gateway it was listed within 1 s (`test_restore_that_lacks_only_a_deletion_record_is_noticed`). A gateway checks one log a second in turn, and the deletions every 5 s, which may explain it. |
| `record` | After a damaged commit and `archive accept`, `verify` exited with 1 once, while `streams_await_report` was listed. Six variants, with `verify` repeated for 3 s after `accept`, did not repeat it. |
| `returns` | During a contact, a gateway listed an old priority of a ground request for 30 s, after a change in orbit. Two more runs of its random commands repeated it, each right after that gateway's disk loss. The simulator shows it [only between contacts](gateway-lists-priority-from-before-orbital-change.md). |
| `repairs` | For about 1 s after a change of gateway, a satellite admitted deadlines behind a lost push. |
| `repairs` | In one run, the upgrade revoked the tokens of a moved data directory whose `node_id` had been touched. |

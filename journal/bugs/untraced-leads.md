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
| `clients` | Of 30 piped `put`s that paused for 45 s, 7 were cancelled, as documented. Over TLS `obt` printed "Broken pipe" instead of the 503's message. |
| `clients` | Once a stream `inbox` exists, `inbox/1/latest` no longer selects the stream named `1`, as it did in 0.3.0. The selector has both meanings; `1/latest` has one. |
| `clients` | `watch` pushed no save of DeepSpeed ZeRO-3 whose `client_state` has a `global_steps` that differs by rank, and exited with 0. 0.3.0 pushed them. See `find_file_of_other_step()`. |
| `clients` | After `touch` of a finished checkpoint's directory, `watch` skipped it with "files were deleted from it", and exited with 5. |
| `clients` | After a resume, `watch` pushed the Trainer's `final-model` twice, because the old `README.md` counted as stale. 0.3.0 pushed it once. |
| `core` | After its catalog was deleted, a gateway listed 43 final transfers as pending, and `get` of a visible one gave 404. |
| `core` | A complete push became visible 2 s after another gateway acknowledged its `abandon`, while its owner was cut off from the store. The intent may have preceded the command. |
| `core` | Three spill records remained 30 s after a second restore. |
| `core` | `wait` returned `queued` after 1 s of 2 while the journal could not be written. `put` gave 404 while the store was unmounted. |
| `core` | By reading, a keyed push that is repeated with another `directory` flag is no conflict (`check_push_reply()`). |
| `operator` | After c390eff was stopped just after a pull finished, the upgraded satellite listed `quarantined_files` for that pull's leftover payload, twice. Nothing was lost. |
| `operator` | In one of 38 random sequences of procedures, `prune` kept one file more than the tester's model. |
| `operator` | The key of a ground request of c390eff is forgotten once the gateway's disk is lost too. |
| `recoveries` | By reading, a gateway stores that it has heard a node even while its store is unmounted and no receipt is verified. A contact that delivers the summary but not a pull's request would then permit the collection of its shard. |
| `recoveries` | By reading, a first file that is already staged still counts its staging in `missing_bytes`, so the backlog of a stream behind a foreign file may be limited needlessly. |

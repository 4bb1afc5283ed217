# A node exited for one unreadable log, and a gateway for a store that was starting

Recorded as limits of 0.3.0, and shown by the `recovery` tester, a model, at the start of the round.

| Find | Cause | Fix |
|---|---|---|
| `unreadable_journal_log_prevents_start`: 12 KiB of bad sectors kept a satellite down. | A log without a readable block counted as a failed device, however short it was. | If another file of the journal is readable, it counts as lost commits, like a deleted log. All files are kept in the quarantine. |
| `gateway_exits_if_store_starts_later` | The first probe's error was fatal. | After a transient error the gateway starts as on a bare mount point, and identifies the store when it responds. |

**Cost.** A wrong `endpoint` is now the problem `store_unavailable` instead of an exit. Wrong credentials or a missing bucket still end the gateway.

**Tests.** `QuarantineTest.OneUnreadableLogLosesOnlyItsCommits`; `test_gateway_waits_for_a_store_that_starts_later` in `tests/system/test_full_disks.py`.

# A gateway exited if its store started later

Recorded as a limit of 0.3.0, and shown by the `recovery` tester (`gateway_exits_if_store_starts_later`), a model, at the start of the round.

**Cause.** The first probe's error was fatal.

**Fix.** After a transient error the gateway starts as on a bare mount point, and identifies the store when it responds.

**Cost.** A wrong `endpoint` is now the problem `store_unavailable` instead of an exit. Wrong credentials or a missing bucket still end the gateway.

**Test.** `test_gateway_waits_for_a_store_that_starts_later` in `tests/system/test_full_disks.py`.

# The checker reported violations that were none

Found by a sweep of simulator seeds, and traced by the `seeds` tester, a model.

**How it showed.** Seeds 7380499, 7741527, 7130124, 7440317, 7205764, 7643015 and 7782663.

**Cause.** It compared internal states of two nodes that both report `abandoned`. It dated a delayed submission by its request. It missed that a crash
can destroy the last, uncommitted manifest. It counted spilled chunks that a restore had deleted. It assumed that a stopped gateway knows each
outcome.

**Fix.** Each follows the fault that happened.

**Cost.** None.

**Test.** The histories `abandoned_missing_*`, `delayed_submission_in_rollback`, `manifest_lost_in_kill_of_paused_station`,
`*_lost_while_gateway_is_down` and `snapshot_of_stopped_gateway`.

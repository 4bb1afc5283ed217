# A deadline was admitted behind a transfer that could not be published

Found by the `core` tester, a model (`admit_behind_blocked_publication`), as a remainder of [another bug](blocked-transfer-is-admitted.md). 0.3.0 has it too.

**How it showed.** A foreign file blocked a stream, and the orbital node showed that reason. The stream's next transfer was `on_track` until it was `late`.

**Cause.** Only a predecessor's failure counted, not a wait of unknown duration.

**Fix.** A wait for the store, a silent node or a base counts too. Other such waits apply to the whole node, or to each pull's own reservation.

**Cost.** More refusals under `--if-infeasible refuse`, also of distant deadlines.

**Test.** `test_no_deadline_is_admitted_behind_an_occupied_path` in `test_misleading_states.py`.

# A waiting `drain --wait` undid a cancellation

Found by the `operator` tester, a model (`drain_wait_undoes_cancel`). 0.3.0 has it too.

**How it showed.** `drain --cancel` printed that the station was in service, but it was drained again and carried no push.

**Cause.** The waiting command polled by repeating `POST /v1/drain`.

**Fix.** It polls the new `GET /v1/drain`, and exits with 1 if the drain was cancelled.

**Cost.** A station of 0.3.0 lacks that operation, so there the command repeats the request as before.

**Tests.** `test_waiting_drain_does_not_undo_its_cancellation` and `test_drain_waits_for_a_station_of_the_old_release` in `test_service_states.py`.

# A drained station behind a NAT missed the gateway's new address

**Found by** a model that tested the fixes for changes of the fleet.

**How it showed.** It had no contact after its maintenance.

**Cause.** The guard tested for the state `unreachable`, which `out_of_service` hides.

**Fix.** A station that is out of service counts as silent.

**Cost.** Also one that still runs, until the apply names it with `--node`.

**Test.** `test_apply_names_a_silent_station_that_would_know_no_gateway`.

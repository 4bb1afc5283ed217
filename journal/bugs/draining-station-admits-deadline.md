# A transfer that waited for a station's storage was `on_track`

A model found it with the `record` tester's checker. All 14 reports of a repetition had the reason `waiting_for_station_storage`.

**Cause.** Admission left out a station only after it had reported no storage and no backlog for 0.9 s. So a draining station counted until it had handed
over its whole backlog.

**Fix.** A draining station adds no capacity from its first status on.

The checker also reports two cases that are right. The deadline can be met through another station. Or the station is full with a backlog that it is forwarding,
which the estimate includes.

The `clocks` tester, a model, later saw `on_track` with that reason during drains. Another model found no further fault: both estimates omit a draining station, and bytes that it has
rejected keep no admission. The first of those two cases would explain the report; the tester's run was not repeated.

**Cost.** None.

**Tests.** `SimulatedDeadlineTest.DrainingStationWithABacklogAddsNoCapacity`. `BytesThatADrainingStationRejectsKeepNoAdmission` has always passed.

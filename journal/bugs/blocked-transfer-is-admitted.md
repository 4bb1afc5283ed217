# A transfer that could not move was admitted, and stayed `on_track`

Found by the `record` tester (a model), on real processes.

**How it showed.** `--if-infeasible refuse` accepted a transfer although the node knew that no gateway was reachable, that the plan's only station was
drained or full, or that the inbox had no space. It was `on_track` without an ETA until it was `late`. A pull was also admitted against a pass without
a downlink, in which the node cannot demand any range.
A pull over a station with a full disk said "receiving" (`PullNamesAStationWithAFullDisk`); a station's status now says that it lacks storage for pulls.

**Cause.** Admission knew only the rates of the transfer's own direction. The status removed the ETA for a wait of unknown duration, but kept
`deadline_status`.

**Fix.** Such a wait makes a deadline `infeasible`, and refuses a new transfer; that includes an inhibited transmitter and an incompatible peer. The
booking of an admitted transfer stays during an archive outage, so a gateway's restart does not cost it its position. The capacity model leaves out
one-way passes and the stations that last reported an obstacle. An admitted pull reserves its storage at once, and a pull of equal priority cannot
take it.

**Cost.** More refusals under `refuse`: during a short outage also of distant deadlines, and after the obstacle has ended until the node hears that. A
small push is no longer admitted against a pass without an uplink.

**Test.** `SimulatedDeadlineTest`: `PullThatDoesNotFitTheInboxIsNotAdmitted`, `PullDoesNotTakeTheStorageOfAnAdmittedPull`,
`ArchiveOutageSuspendsAdmission`, `DrainedStationAddsNoCapacity` and `OneWayPassAdmitsNoDeadline`.

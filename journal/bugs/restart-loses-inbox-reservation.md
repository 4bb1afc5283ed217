# After a restart, another pull took the inbox space of an admitted one

A model found it by reading, and the simulator confirmed it.

**How it showed.** A pull that `--if-infeasible refuse` had admitted waited for storage without end. A queued pull with an earlier deadline had its space.

**Cause.** Reservations were only in memory, and a new process made them in send order.

**Fix.** The record of an admitted pull says that it has a reservation. At start-up, those pulls and the ones with data get theirs first.

**Cost.** One more field in a custody record.

**Test.** `SimulatedDeadlineTest.AdmittedPullKeepsItsStorageAcrossARestart`.

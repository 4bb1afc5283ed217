# A restart revoked an orbital node's admissions

Found by the `record` tester (a model), on real processes.

**How it showed.** After a restart between passes, an `infeasible` push with an earlier deadline took the capacity of an admitted one, which missed
its deadline.

**Cause.** Admissions existed only in the bookings in memory.

**Fix.** The custody entry stores `is_admitted`, in the commit that accepts the transfer.

**Cost.** One more field in an entry's record, which 0.3.0 ignores, and a write when an admission begins or ends.

**Test.** `SimulatedDeadlineTest.AdmissionSurvivesARestart`.

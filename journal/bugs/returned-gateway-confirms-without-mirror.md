# A gateway that returned from a pause confirmed without the mirror

Found by a model that tested the mirror, and by one that reviewed the design.

**How it showed.** It was paused and decommissioned during an attachment. Afterwards it released pushes and acknowledged puts that a promotion lost.

**Cause.** A gateway without a mirror read the store's role only at its start and after a failure.

**Fix.** `ArchiveMonitor` owns the role, and reads it in each probe. A confirmation that waits for no mirror also reads it after its write.
A lease was rejected: the clock of a suspended virtual machine may stand still.

**Cost.** Without a mirror, one more read after each log record, put and read for a release, and one listing a second. With one, two reads a second instead of two every 5 s.

**Test.** `test_mirror_trust.py::test_gateway_that_missed_the_attachment_confirms_nothing_alone`.

# Open: a pull whose ticket is lost follows its successor

Found by a sweep of simulator seeds (1000000289), and minimized by a model. It shows in 5 to 15% of that history's timings.

**How it shows.** One record of a pull log is damaged, and the only gateway and the orbital node both lose their disks. After `obt archive accept`, two pulls
of one stream appear in the wrong order. No file is lost.

**Cause.** Inferred from the event log: a later record still has the successor's ticket. A station supplies the earlier request again, which gets a new
ticket at the end of the stream.

**Fix.** None; it was found too late for one. A gateway should refuse such a request as `out_of_order`, or renumber the tickets that name it as their previous request.

**Cost.** None.

**Test.** `OpenHistoryTest.KnownIssuePullWithALostTicketFollowsItsSuccessor`, which expects the failure.

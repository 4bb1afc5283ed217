# A pull whose ticket was lost followed its successor

Found by a sweep of simulator seeds (1000000289). Models minimized and traced it. It showed in 6 of 60 timings of that history.

**How it showed.** One record of a pull log was damaged, and the only gateway and the orbital node both lost their disks. After `obt archive accept`, two pulls
of one stream appeared in the wrong order. No file was lost.

**Cause.** A later record still had the successor's ticket. A station supplied the earlier request again, which got a new ticket at the end of the stream.

**Fix.** That request has its lost number, which the node signed. The record with its new ticket also renumbers the stream's pending tickets that followed that number.

**Open.** A request that arrives after the new disk has taken the successor's ticket still follows it, as the `links` tester, a model, showed with a station that was down.
Waiting for silent stations before the pulls after a gap are served was not tried.

**Cost.** None, unless a pull log has lost a record before its end.

**Test.** `HistoryTest.PullWithALostTicketPrecedesItsSuccessor`. The history also passes 600 timings. `tests/system/test_lost_ticket.py` expects the open failure.

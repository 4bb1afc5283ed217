# Open: a bypass resends ranges that a station has stored and signalled

Listed by the `journal` tester, a model. Commit 5bb2b66 had added it to the third promise.

**How it shows.** In the scenario `cut_off_station`, a third of the bytes cross a space link twice.

**Cause.** The signal of a station that cannot forward is provisional, and the orbital node sends those ranges to a station that can.

**Why it stays open.** It is a chosen trade-off, and a fix is possible. No policy both avoids these resends, which the brief promises, and keeps a cut-off
station from delaying a stream, which is only this project's promise: the brief sets no bound on latency.

Take two histories in which `gs-01` is cut off at 1 s, and signals a push at
15 s. The partition lasts 90 s in one and 500 s in the other. Every node sees the same until 91 s, so the node does the same in its pass over `gs-02` at 60 s.
Any timeout has such a pair.

| Option | Result |
|---|---|
| Resend (chosen) | The file is visible before 70 s in both, and crosses twice in both. |
| Never bypass or revoke a cut-off station (built) | No resend in the first. In the second the file waits 501 s, with one ground copy. |
| A cut-off station signals nothing | The same bytes cross twice, under another name. A cut just after a signal still has the dilemma. |
| A cut-off station refuses data | It wastes the pass, also when the partition ends in time. |

The second row keeps the brief's promise in both histories and loses nothing, because the orbital node keeps its copy. It was rejected for its latency.
Some resend is unavoidable: a station that never returns cannot be told from a destroyed one, so its ranges need a repair after a timeout or an operator's
`decommission`. That justifies a late repair, but not a bypass after 30 s or less. The `copies` tester, a model, pointed this out.

**Cost.** Link time, which is counted as repair.

**Test.** `OpenHistoryTest.KnownIssueRangesThatACutOffStationSignalledAreSentAgain`, which expects the failure, and `CutOffStationDoesNotBlockItsStream`.

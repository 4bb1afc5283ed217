# Open: a bypass resends ranges that a station has stored and signalled

Listed by the `journal` tester, a model. Commit 5bb2b66 had added it to the third promise.

**How it shows.** In the scenario `cut_off_station`, a third of the bytes cross a space link twice.

**Cause.** The signal of a station that cannot forward is provisional, and the orbital node sends those ranges to a station that can.

**Fix.** None for a station that is cut off or has almost stopped forwarding. The node cannot know whether that ends in a minute or never. Without
the resend, the stream would wait for that station without a bound, and its ranges would have one ground copy. That is a choice, not one of the four
limits, so the promise has its earlier wording again and this is a known issue.

**Cost.** Link time, which is counted as repair.

**Test.** `OpenHistoryTest.KnownIssueRangesThatACutOffStationSignalledAreSentAgain`, which expects the failure.

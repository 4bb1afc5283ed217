# A station's wrong clock spoiled a pass without an uplink

Found by the `copies` tester, a model. A regression of 547ad0a.

**How it showed.** After a contact with a station whose clock was 3 or 15 s ahead, a pass without an uplink over another station made none of 16 queued files visible, instead of 6.

**Cause.** The node also sent blind in the window shifted by that clock. The first files went there and stayed in doubt, so the real window got only later ones.

**Fix.** The node uses an offset only if the last two different stations agree on it. Two stations that shared a wrong clock still caused the same loss, as the `fleet` tester, a model,
confirmed. So a shifted window now yields to every window by the node's own clock, and its ranges count as unsent when it ends. With a right clock of its own, the node
delivers as many files as 0.3.0 in each of 15 simulated cases.

**Cost, and what stays open.** The node cannot tell which clock is wrong. If it is its own, the ranges of its own window stay in doubt, and it does not use the real window
while its own is current. Two such passes delivered 4 to 9 files of separate streams, against 0 to 5 with 0.3.0, 7 to 10 before this fix, and 11 with right clocks.
If it has heard only one station since its start, it sends by its own clock alone.

**Tests.** `test_clock_offset_of_one_station_does_not_shift_a_blind_pass` and `test_clock_offset_of_two_stations_does_not_shift_a_blind_pass`.
The two `test_satellite_whose_clock_is_*` tests and `test_pass_without_an_uplink_is_used_despite_a_clock_offset` expect the open failures.

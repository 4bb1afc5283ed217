# One station's wrong clock spoiled a pass without an uplink

Found by the `copies` tester, a model. A regression of 547ad0a.

**How it showed.** After a contact with a station whose clock was 3 or 15 s ahead, a pass without an uplink over another station made none of 16 queued files visible, instead of 6.

**Cause.** The node also sent blind in the window shifted by that clock. The first files went there and stayed in doubt, so the real window got only later ones.

**Fix.** The node uses an offset only if the last two different stations agree on it.

**Cost, and what stays open.** A node with a wrong clock that has heard only one station since its start again sends blind by its own clock, as 0.3.0 did, and wastes
that part of the pass. It cannot tell which clock is wrong. If two stations agree, it still uses both windows, and the earlier one gets the first files: they wait for
a later pass if that is the wrong one. `test_clock_offset_of_two_stations_does_not_shift_a_blind_pass` expects that failure. Treating the first window's ranges as unsent in the second was not tried, for lack of time.

**Test.** `test_clock_offset_of_one_station_does_not_shift_a_blind_pass`. `test_pass_without_an_uplink_is_used_despite_a_clock_offset` expects the failure with one station.

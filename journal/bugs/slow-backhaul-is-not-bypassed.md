# Without `backhaul_mbps`, a station with a slow backhaul is not bypassed

Open. Found by the `losses` tester, a model. A regression: 0.3.0 passes the test.

**How it showed.** One station forwarded at 0.3 Mbit/s while another was idle. A push of 40 MB, which takes 4 s on
0.3.0, was not visible after 130 s and had an estimate of about 10 minutes. The gateway listed no problem.

**Cause.** Without `backhaul_mbps`, `PushForwarder::compute_nominal_delay` takes any forwarding rate for nominal, so the
orbital node does not send the data to another station.

**Proposed fix.** Without a configured rate, bypass a station when its estimated delay far exceeds that of an idle
contact, and list the slow station as a problem.

**Test.** `test_station_with_a_slow_backhaul_is_bypassed_by_default` in `test_ground_links.py`, an expected failure.

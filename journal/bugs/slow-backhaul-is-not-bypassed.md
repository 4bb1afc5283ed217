# Without `backhaul_mbps`, a station with a very slow backhaul was not bypassed

Found by the `losses` tester, a model. A regression of [another fix](thin-backhaul-resends.md).

**How it showed.** One station forwarded at 0.3 Mbit/s while another was idle. A push of 40 MB, which takes 4 s on
0.3.0, was not visible after 130 s.

**Cause.** Without `backhaul_mbps`, `PushForwarder::compute_nominal_delay` took any forwarding rate for nominal.

**Fix.** Such a station no longer calls its backlog nominal if, for 4 s, it forwards at less than a twentieth of its planned downlink. Time in which
no gateway can publish and take data does not count. As before, the orbital node resends only if that saves time. Comparing the delay with an idle
contact alone is the rule of 0.3.0, which resent around healthy backhauls of a tenth of the downlink.

**Cost.** No measurement tells a backhaul that has failed from one that was always that slow. A healthy one below a twentieth needs `backhaul_mbps`, or
an idle link resends its backlog.

**Test.** `test_station_with_a_slow_backhaul_is_bypassed_by_default`. `StationWithSlowLink` and `BacklogFromBeforeASlowdownIsBypassed` are as in 0.3.0 again.

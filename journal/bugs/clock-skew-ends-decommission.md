# Clock skew ends a decommission

Open. Found by the `losses` tester, a model. A regression: 0.3.0 passes the test.

**How it showed.** A station's clock was ahead of the gateway's by more than the time between a satellite's last packet
and `obt decommission`. The gateway logged `decommissioned_node_returned`, and the dead satellite was in service again:
by itself with 4 s of skew, and after the loss of the gateway's disk with 30 s.

**Cause.** `DecommissionList::handle_pass` compares the end of a pass, from the station's clock, with the time of the
command, from the gateway's.

**Proposed fix.** End the decommission only on evidence that a station heard the node after that station received the
command.

**Test.** `test_earlier_pass_does_not_end_a_decommission_under_clock_skew` in `test_service_states.py`, an expected
failure.

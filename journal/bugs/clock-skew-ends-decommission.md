# Clock skew ended a decommission

Found by the `losses` tester, a model, in [an earlier fix](decommission-outlasts-return.md). 0.3.0 does not have it.

**How it showed.** A station's clock was ahead of the gateway's by more than the time between a satellite's last packet
and `obt decommission`. The gateway logged `decommissioned_node_returned`, and the dead satellite was in service again:
by itself with 4 s of skew, and after the loss of the gateway's disk with 30 s. With the opposite skew, a real return did not count.

**Cause.** The gateway compared the end of a pass, from the station's clock, with the time of the command, from its own.

**Fix.** A gateway tells each station the command's nonce, and how long it has known the command. The station reports that nonce once it has heard
the node within that time. A delayed message only shortens the period. The station needs two packets that are 1 s apart, because after a pause
it reads old ones.

Counting only the packets after the station has received the notice was rejected: a pass over a station that is cut off would not count.

**Cost.** Two more fields in `PeerStatus`, which 0.3.0 ignores. A pass without an uplink ends no decommission if it is shorter than 2 s, if its
station runs 0.3.0, or if that station restarts before it reaches a gateway. The node's next pass then does.

**After a restart.** The `clocks` tester, a model, showed that a pass did not count either if its station was cut off from before the command until after the gateway's restart, which
reset the command's age. The gateway now keeps that age on its disk. It writes it each second at first, and then whenever it has grown by 1/64.

**Open.** The age omits the gateway's downtime, so a pass does not count if it follows the command by less than that, or if the gateway loses its disk. The new pushes are `failed` until the
node's next pass, as in 0.3.0. No monotonic clock spans the downtime, so a pass before the command and one after it leave the same durations. Only wall clocks could order them. The second half of
`SimulatedCommandTest.PassOverAPartitionedStationEndsADecommissionAfterAGatewayRestart` is expected to fail.

**Tests.** `test_earlier_pass_does_not_end_a_decommission_under_clock_skew` in `test_service_states.py`;
`SimulatedCommandTest.PassBeforeADecommissionDoesNotEndIt` and `PassWithoutAnUplinkEndsADecommissionDespiteAPartitionAndClockSkew`.

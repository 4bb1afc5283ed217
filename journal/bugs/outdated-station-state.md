# An ended outage refused a push, and a drained station was subtracted twice

Found by the `deadlines` tester, a model, in fixes of this release. 0.3.0 has neither.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `ended_outage_refuses_push` | A gateway restarted at the end of a pass. Despite a healthy pass elsewhere, that station's next pass admitted nothing. | Only a station that had itself reported the outage could end it for the others. | Each station repeats its gateway's list of unreachable stations. A reported outage lasts only while its station is in that list. |
| `gateway_eta_with_stopped_station` | After a drained station was stopped, the gateway showed a punctual push as `infeasible`. | The gateway subtracted that station's passes, which the node's ETA already omitted. | The node's summary names the stations that its ETAs omit. |

Ending every outage with any healthy report was rejected: a station that is still cut off would admit deadlines.

**Cost.** One field in `PeerStatus` and two in a node's summary, which are empty in a healthy fleet. Through a ground node of 0.3.0, any healthy report does end
the outage. The ETAs of an orbital node of 0.3.0 are corrected as before.

**Tests.** `SimulatedDeadlineTest.AnotherStationTellsWhetherAnOutageHasEnded` and `GatewayDoesNotSubtractADrainedStationTwice`.

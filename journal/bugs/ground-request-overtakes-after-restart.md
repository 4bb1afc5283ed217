# A ground request overtook a pull that its gateway had listed

Found by the `record` tester, a model (`ground_request_overtakes_after_restart`). 0.3.0 has it too.

**How it showed.** A pull from orbit arrived during a store outage, and both gateways listed it. The ground nodes crashed, and the gateway that did not own the node started first. It accepted a
ground request to that stream, which appeared first.

**Cause.** That gateway had only a mirrored status, which is in memory.

**Fix.** The owner sends the request itself with the status of a pull that has no ticket, and the other gateways store it.

**Limit.** A gateway that has never heard of the pull still accepts the request. To it, a request at a silent gateway looks like one that is still in orbit, and refusing would stop every ground request
whenever one gateway is down.

**Cost.** One manifest between gateways for each such status.

**Test.** `SimulatedPullCommandTest.GroundRequestFollowsAPullThatItsGatewayListedBeforeARestart`.

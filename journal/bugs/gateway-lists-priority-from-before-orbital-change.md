# A gateway lists the priority from before a change in orbit

Found in the simulator, from a lead of the `returns` tester, a model.

**How it shows.** A pull's priority is changed on the ground, and then in orbit. One of two gateways loses its disk. It lists the ground's value until the next contact, while the other lists the node's. The node keeps the right priority.

**Cause, by reading.** The gateway rebuilds the pull from the logs, which lack a change that was made in orbit, and describes it from that manifest.

**Fix.** Gateways log a change that was made in orbit: see [priority-register.md](../priority-register.md). The tester also saw an old priority during a contact, which is [untraced](untraced-leads.md).

**Test.** `SimulatedPullCommandTest.WipedGatewayListsAPriorityThatWasChangedInOrbit`.

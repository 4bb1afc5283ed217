# A gateway lists the priority from before a change in orbit (open)

Found in the simulator, from a lead of the `returns` tester, a model.

**How it shows.** A pull's priority is changed on the ground, and then in orbit. One of two gateways loses its disk. It lists the ground's value until the next contact, while the other lists the node's. The node keeps the right priority.

**Cause, by reading.** The gateway rebuilds the pull from the logs, which lack a change that was made in orbit, and describes it from that manifest.

**Not fixed.** Gateways would have to exchange the newer manifest, or log each revision. The tester also saw an old priority during a contact, which is [untraced](untraced-leads.md).

**Test.** `SimulatedPullCommandTest.KnownIssueWipedGatewayListsAnOldPriorityUntilTheNextContact`, expected to fail.

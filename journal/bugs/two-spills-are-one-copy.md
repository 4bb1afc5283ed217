# The spills of two gateways counted as two copies

Found by the `recovery` tester, a model, at the start of the round.

**How it showed.** After a station's loss no copy was rebuilt, and a restore of the store then lost the push (`two_spills_count_as_two_copies`).

**Cause.** A claim does not say whether its ranges are on the gateway's disk or in the shared store.

**Fix.** A gateway that has spilled a payload counts no other gateway's claim to it, also in what it tells an orbital node. That needs no change of
the protocol, so it holds beside older gateways.

**Cost.** If the other gateway has the payload on its disk, a station gets a third copy.

**Test.** `SimulatedStoreFaultTest.SpillsOfTwoGatewaysAreOneCopy`.

# A gateway's ETA counted on a station that it listed as unreachable

Found by the `status` tester, a model, at the start of the round.

**How it showed.** `deadline_at_risk` came 69 s after `node_unreachable`, when the pass had been missed.

**Cause.** The gateway repeated the orbital node's ETA, and that node cannot know of the station.

**Fix.** `EtaCorrector` moves the capacity of such passes to the later passes of other stations.

**Cost.** The orbital node still admits deadlines against that station.

**Test.** `SimulatedStatusTest.GatewaysEtaDoesNotCountOnAnUnreachableStation`.

# `missed_pass` named a station although the orbital node had been down

Found by the `status` tester, a model, at the start of the round.

**How it showed.** After the node's first good pass, the other station had the problem until its own next pass.

**Cause.** Only the orbital node had recorded `node_down`.

**Fix.** Its reports carry those records, which replace the gateway's `no_signal`.

**Cost.** About 100 bytes in each contact for each such pass among the node's last 32. A gateway of 0.3.0 ignores them.

**Test.** `SimulatedStatusTest.NoStationIsBlamedOnceAnOrbitalNodeReportsItsDowntime`.

**An open lead.** The records wait for the second report of a contact. In the first, they made the history `expired_ordinal_with_undecided_chain`
fail in 5 of 250 timings, against none before and after: a visible push was reported as `recovered`. In the one run that was read, its outcome had not
reached the node when its gateway was rolled back and its log records expired. That suggests a fault which other timings can reach. It was not traced.

# Cached data overtook an abandonment

Found by the `core` tester, a model.

**How it showed.** Under 5% loss, 6 to 14 small pulls appeared although their abandonment had been acknowledged 5 s before the pass.

**Cause.** The station sent its prefetched copies at once, while the command needed repair rounds.

**Fix.** The gateway names abandoned pulls to their stations, which withhold them until the next contact in both directions has ended. A pull that needs no more data can still appear before the node hears the command.

**Cost.** One ground message for each such pull and station. A station of 0.3.0 ignores it.

**Test.** `SimulatedPullCommandTest.CachedDataDoesNotOvertakeAnAbandonment`.

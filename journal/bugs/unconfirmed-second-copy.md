# Open: one station's claim of a second copy lets an orbital node evict

Listed by the `journal` tester, a model, from the documents. It was not run on real processes.

**How it shows.** Whoever has a station's key can signal ranges as replicated that no ground node holds. An orbital node that needs the space then
evicts their only copy.

**Cause.** `CustodyEntry::get_replicated_ranges()` trusts the claim until the named second holder contradicts it or restarts.

**Why it is open.** No fix was attempted. An orbital node often hears only one station in a pass, so waiting for the second holder's own signal would
delay evictions, and refuse pushes meanwhile. A signed claim of that holder, relayed by the station, needs a change of the protocol.

**Test.** `SecondHolderTest.SecondCopyCountsOnlyAfterItsHolderConfirmsIt`, expected to fail. It shows the unconfirmed claim, and not the eviction.

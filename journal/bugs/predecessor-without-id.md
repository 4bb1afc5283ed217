# A stream waited for a push that no node listed

Found by a sweep of simulator seeds, and traced by the `seeds` tester, a model.

**How it showed.** After two disk losses, a lost push never became `failed` (seed 7233913).

**Cause.** The manifest that stands in for its lost successor names no predecessor.

**Fix.** The id comes from the chain end at that position.

**Cost.** None.

**Test.** The history `predecessor_known_only_as_chain_end`, and `StreamOrderTest.ChainEndNamesThePredecessorOfALostPush`.

# `abandon --predecessors` in orbit stopped at an abandoned push

Found by the `core` tester, a model.

**How it showed.** An earlier push kept its storage and its ETA until the next contact.

**Cause.** The node followed each manifest's predecessor, and has no entry for a push whose abandonment the archive has confirmed.

**Fix.** It selects the stream's pushes by their order of submission.

**Cost.** The command visits every pending transfer.

**Test.** `SimulatedPullCommandTest.AbandoningPredecessorsContinuesBeyondAReleasedPush`.

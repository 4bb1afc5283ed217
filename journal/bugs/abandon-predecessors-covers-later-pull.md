# `abandon --predecessors` abandoned a later ground request

A model found it with the `record` tester's checker, under wipes and rollbacks of an orbital node. With more such commands it showed in 1 of 12 runs.

**How it showed.** A ground request was `abandoned`, although the only command of its stream named an earlier pull.

**Causes.**

- After a disk loss, a node can have a pull that has already ended in the log, from its restored disk or from an offer that waited at a station. Later
  pulls overtake that one. If it was the command's target, the node abandoned everything before it in its own queue.
- Found by reading: a gateway applies a pending command again after a restart. If the target had no ticket and was itself abandoned, ground requests
  had overtaken it meanwhile, and now counted as its predecessors.

**Fix.** The node abandons only pulls with a ticket below the command's bound, and those that were on its disk before a covered request. A command records
the last ticket number of its time, and covers no later ticket of an abandoned target.

The checker also reports a ground request that got its ticket before the archive heard of an earlier pull from orbit. That request is a true
predecessor, so its abandonment is right.

**Cost.** One more field in the command log, which 0.3.0 ignores.

**Tests.** `SimulatedPullCommandTest`: `AbandoningPredecessorsSparesALaterPullOnARestoredDisk` and
`RestartedGatewayDoesNotAbandonAGroundRequestThatFollowsTheCommand`.

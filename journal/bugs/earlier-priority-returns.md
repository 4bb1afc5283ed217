# An earlier priority returned after a later one was acknowledged

The `core` tester, a model, saw a gateway show an old priority in five load runs. Another model found two causes by reading, and forced both in the simulator.
The load runs were not repeated, so they may have had another cause.

| How it showed | Cause | Fix |
|---|---|---|
| After two commands and a store outage of 1.5 s on one gateway, every node kept the first priority. | That gateway had not read the second command, and sent the first again. Gateways ordered commands by when the node had signed them. | The log's order counts. A gateway repeats the last command if the node signs an earlier one after it. |
| A gateway with an older manifest, as after a wipe, listed the old priority until the next contact. | A confirmation deleted the command, and only the memory of a running gateway kept its value. | The confirmation has the priority and the manifest's revision, and stays until the transfer is final. |

The `returns` tester, a model, showed a regression of that fix: a restored log repeated an earlier confirmation, which then undid a later priority. The one with the highest revision now counts. A pending command that a restored log lacks is applied again once it is appended again.

**Cost.** About 8 bytes in each confirmation, which 0.3.0 ignores. If a gateway of 0.3.0 has confirmed a command, one that does not own the node can list the old priority.

**Tests.** `SimulatedPullCommandTest.OwnerThatLagsBehindTheLogDoesNotUndoALaterPriority` and `GatewayWithAnOlderManifestListsAConfirmedPriority`; `RestoreDoesNotUndoAConfirmedPriority` and `RestoreDoesNotDropAPendingPriority`.

**Since then.** [A versioned register](../priority-register.md) has replaced the nonces and confirmations.

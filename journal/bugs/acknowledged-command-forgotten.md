# An acknowledged command was forgotten

Found by the simulator before the round (seeds 2263734, 1007054664 and 1007161959), and as leads by the `commands` tester, a model.

**How it showed.** A priority from the ground was gone after a rollback of the node. A gateway that did not own the node showed the old priority after
it had acknowledged a new one. `abandon --predecessors` had no effect if its target ended and the gateway was wiped before the next uplink.

**Cause.** A confirmation removed the command, although the node could lose the revision that had applied it. Mirrored statuses and outdated manifests
replaced the acknowledged value. The predecessors of a final pull cannot be derived.

**Fix.** The node reports the nonce of its last priority command. If the gateway's manifest has another, it sends that manifest, and if a newer
revision has an older nonce, it repeats the command. A gateway applies its commands to the statuses that it mirrors or derives. When the target ends
first, the gateway logs each remaining abandonment by itself.

**Cost.** About 12 bytes in the reports of such a transfer.

**Tests.** The histories `priority_lost_in_*`, `GatewayThatDoesNotOwnTheNodeKeepsAnAcknowledgedPriority` and
`AbandonmentOfPredecessorsOutlastsItsSuccessorAndAGatewayWipe`.

# A pull had different outcomes on an old and a new disk

A model found it with the `record` tester's checker, under wipes and rollbacks of an orbital node.

**How it showed.** The gateway listed a pull as `visible` and lost, and the node as `abandoned` on request, or `refused` for its deadline. In the
simulator, the gateway also listed a pull as `refused` whose file was in the inbox.

**Cause.** A new or restored disk can end a pull before it hears that the lost one has done so. Only an abandonment in the log was compared with the node's outcome.

**Fix.** A publication overrides a logged refusal too. If the log's outcome prevails, the node's reason becomes `lost_with_disk` and names that outcome.
So all nodes agree on whether the file is there.

The node's state stays, because its clients have seen it. It cannot wait for the log first: between contacts, a restored disk looks like a restart.
An outcome that only the lost disk knew is forgotten, as docs/promises.md says.

**Cost.** On a gateway, such a pull changes from `refused` to `visible`.

**Tests.** `SimulatedPullCommandTest`: `PublicationOnANewDiskOverridesARefusalOnTheLostOne` and `RestoredNodeNamesTheOutcomeThatItsLostDiskReported`.

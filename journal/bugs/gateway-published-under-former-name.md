# A gateway published under a former name

**Found by** a model that tested changes of the fleet.

**How it showed.** After a rename, a gateway with a new disk and its first cluster file published into the stream of the satellite that now had the name. That stream's
retention deleted the file. A gateway that had been down during the rename made `latest` return an older checkpoint.

**Cause.** The document was lost with the disk. When it returned, the name was deferred until a restart, but publication continued.

**Fix.** Three layers. The key directory keeps the document, so a new disk starts with the current names. A gateway that has deferred a name publishes nothing
for that node. The store has the newest document, which a gateway adopts at its start and checks before it moves a node to a log, so one that is cut off from
every peer cannot move it back. That copy also keeps a `--remove` with an outdated `keys/` at an isolated gateway from being undone.
A model that tested the operator's tools found a related stall: such a gateway ignored a removed satellite that it had never known, so a station held
its push until a further restart. A running node now adds that member too.

**Cost.** A renamed satellite's pushes wait for the gateway's restart. One listing for each start and each first assignment of a log.

**Test.** `test_fleet_outdated_nodes.py`.

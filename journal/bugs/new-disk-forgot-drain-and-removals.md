# A new disk forgot a drain, and with read-only keys a removal

**Found by** a model that tested the caveats of the manual.

**How it showed.** A drained station with a new disk took custody while the archive took it for empty, so a stream continued without that file. A satellite with a
read-only key directory and a new disk gave custody to a removed station.

**Cause.** Both facts were only on the lost disk.

**Fix.** The key directory has a marker while the station is out of service. A node whose key directory is read-only cannot tell a new disk from its first
start, so it takes or gives no custody until it has heard a gateway. It lists `fleet_not_stored` while its key files lack a revocation or the payload key.
Making every new disk wait would have ended custody during an archive outage for each new station. So a machine that has lost both directories still
starts like a new one.

**Cost.** With read-only keys, a new disk is useless during an archive outage.

**Test.** `test_fleet_outdated_nodes.py`.

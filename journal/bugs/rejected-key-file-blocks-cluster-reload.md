# A rejected key file blocks a gateway's reload of the cluster file

Open. Found by the `losses` tester, a model. 0.3.0 does not reload it either.

**How it showed.** With a `secret_keys` of mode 644, SIGHUP did not apply a valid cluster file that added a station,
although each file should be reloaded by itself. The error was printed twice.

**Cause.** In `NodeRuntime`, the step that reloads the cluster file constructs `KnownNodes`, which loads the keys.

**Proposed fix.** Give `KnownNodes` the keys that the running node already has.

**Test.** `test_gateway_reloads_the_cluster_file_despite_a_rejected_key_file` in `test_added_nodes.py`, an expected
failure.

# A rejected key file blocked a ground node's reload of the cluster file

Found by the `losses` tester, a model. 0.3.0 has it too.

**How it showed.** With a `secret_keys` of mode 644, SIGHUP did not apply a valid cluster file that added a station,
although each file should be reloaded by itself. The error was printed twice.

**Cause.** The reload of the cluster file read `known_nodes`, which also loaded the keys in order to update that file.

**Fix.** Only the reload of the keys updates it. A peer that a truncated `public_keys` lacks now keeps its entry there, and its retired keys too.

**Cost.** None.

**Test.** `test_gateway_reloads_the_cluster_file_despite_a_rejected_key_file` in `test_added_nodes.py`.

# The packaged `watch` published the node's keys

Found by the `guards` tester, a model, at the start of the round: `watch_service_publishes_node_keys`, and two of its leads.

**How it showed.** A checkpoint held a link to `keys/NODE`. `obt-watch@` pushed the keys, and the job restored and read them. The manual also put a token
in a world-readable file, and instances with different users shared one state directory.

**Cause.** The unit ran as `obt`, which owns the keys, and a push follows links. That is a feature: checkpoints link to shared files.

**Fix.** The unit runs as a dynamic user, or as the job's own, with a `submit` token in a root-only file and its own state directory. Refusing links into
the key directory was rejected, because the user `obt` can also read every stream's data and the store's credentials.

**Cost.** Each instance needs `OBT_TOKEN` after the upgrade, and `User=` if its checkpoints are not world-readable.

**Test.** `tests/system/test_packaging.py` checks the unit's settings. No test runs systemd.

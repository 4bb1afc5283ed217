# `obt.Client` lacked options of its commands

Found by a model that tested the clients.

**How it showed.** `push()` had no `history_id` or `lineage`, `pull()` no `to`, and the pull of a prefix returned no transfer.

**Cause.** The methods were not extended with the commands.

**Fix.** They have these options, and return the last of several transfers.

**Cost.** None.

**Test.** `tests/python/test_client.py`.

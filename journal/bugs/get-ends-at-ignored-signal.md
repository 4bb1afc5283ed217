# `get` under `nohup` ended at a hangup

Found by a model that tested the commands.

**How it showed.** The download failed, and blamed the node.

**Cause.** It blocks signals to save its state, and Linux queues a blocked signal even if it is ignored.

**Fix.** It does not block ignored signals.

**Cost.** None.

**Test.** `test_ignored_signals_do_not_end_a_download` in `tests/system/test_get_destinations.py`.

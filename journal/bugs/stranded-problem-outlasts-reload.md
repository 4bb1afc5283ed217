# `transfers_stranded` outlasted its remedy

Found by the `fleet` tester, a model, at the start of the round.

**How it showed.** The problem stayed critical after SIGHUP had added the node again.

**Cause.** It was evaluated only at start-up.

**Fix.** It is evaluated after each change of the cluster.

**Cost.** None.

**Test.** `test_transfers_are_no_longer_stranded_once_a_reload_adds_their_node`.

# `pull PREFIX/ --wait` ended at a later failed pull

Found by a model that tested the clients. It exited with 4, without a timeout.

**Cause.** The command searched the whole stream for failed pulls.

**Fix.** The prefix is `failed` while its first open shard is, and the command waits only for the prefix.

**Cost.** None.

**Test.** `test_wait_ends_at_a_failed_shard_but_not_at_a_later_failed_pull`.

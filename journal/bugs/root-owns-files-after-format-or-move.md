# `archive format` and a move left root's files in the store

Found by the `operator` tester, a model.

**How it showed.** After root ran the upgrade's `archive format` on a store of c390eff, every `put` and `archive accept` failed with "Permission denied".
After root moved the archive as the manual printed it, the archive node exited with that error. Nothing was lost.

**Cause.** Both commands created their files as root, and neither procedure named the user.

**Fix.** Root's `archive format`, which may be needed to write `cluster.toml`, gives what it creates to the owner of the store's directory. The cluster file keeps its owner and group.
The manual's move now copies as the nodes' user. `archive copy` is unchanged: it cannot tell a move from a backup, which root may own.

**Test.** `test_format_by_root_keeps_the_owners_of_the_store_and_the_cluster_file`. The move's commands have no test.

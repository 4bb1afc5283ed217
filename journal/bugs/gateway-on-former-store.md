# A gateway on the former store of a moved archive confirmed puts

Found by a model that tested the mirror.

**How it showed.** One gateway kept its earlier cluster file. Its put succeeded, and the other gateway returned the old shard.

**Cause.** Both stores had one identity and the same logs, and a put has no receipt.

**Fix.** A gateway whose disk remembers another location appends to `logs/moves`. Every ground node gets that receipt, which the former store fails.
Marking the former store was rejected, because a drill with a cloned disk would mark the production store. A move in which every gateway also has a new disk is
noticed only at the first push, as before.

**Cost.** Returning to the former store needs `obt archive accept`.

**Test.** `test_mirror_trust.py::test_moved_store_confirms_nothing_and_is_no_source_of_a_backup`.

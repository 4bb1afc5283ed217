# The remedy for a lost pulled base named a path that does not exist

Found by a model in the event log of simulator seed 1071010284.

**How it showed.** A delta against a pulled shard failed with "its base, sequence 5170428188396881; copy that file back to its path in objects/".

**Cause.** The text assumed a pushed base. A pulled one has an internal number, and a shard has no such path.

**Fix.** The gateway names the pulled checkpoint, and says to restore the shard or file that was pulled.

**Cost.** None.

**Test.** `HistoryTest.LossOfAPulledBaseNamesTheCheckpoint`.

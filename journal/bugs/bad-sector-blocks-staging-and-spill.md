# A bad sector in a staged file or a spilled range blocked publication forever

Found by a model that tested disk faults.

**How it showed.** After a restart between a batch's intent and its commit, one unreadable block of the staged file stopped every stream of that satellite, or
every pull of an inbox. One in a spilled range kept its push `queued`. A flipped bit in either was repaired.

**Cause.** Those readers repaired only `kMalformedData`, and retried `kIo` without end.

**Fix.** [A confirmed bad sector](../read-error-classes.md) is `kMalformedData`. The file is staged again, and another node supplies the range.

**Cost.** None while reads succeed.

**Test.** `tests/system/test_damaged_files.py`.

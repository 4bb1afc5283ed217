# A few failed reads at start-up discarded accepted pushes

Found by a model that tested disk faults.

**How it showed.** Twelve consecutive reads of a satellite's journal snapshot failed with `EIO`. It started without its 34 accepted pushes, and no later start
recovered them.

**Cause.** `read_readable_blocks()` took each block that failed twice for destroyed, and the first commit compacted the journal without it.

**Fix.** [Only a confirmed bad sector](../read-error-classes.md) reads as zeros. Any other failure ends the start, and the next one has every record.

**Cost.** None while reads succeed.

**Test.** `FailedReadTest.NoRunOfFailedReadsIsDamage`, and `tests/system/test_start_faults.py`.

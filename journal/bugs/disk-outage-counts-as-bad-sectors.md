# An outage of a whole disk counted as bad sectors

**Found by** a model that tested the [classification of read errors](../read-error-classes.md), before its release.

**How it showed.** A satellite's ext4 on a loop device failed every request for 20 s. Its push became `failed`, and the remedy offered `abandon`, although
every byte was intact.

**Cause.** The control block that proves a working disk came from the page cache. `POSIX_FADV_DONTNEED` evicts no mapped page, and the search had chosen
SQLite's mapped index. Every test injected its faults into `pread()`, which also fails the cached reads, so none could show it.

**Fix.** `read_uncached_block()` reads with `O_DIRECT`, which costs one `open()` for each block after a failed read.

**Test.** `UncachedReadTest.ReadsTheDeviceAlthoughThePageIsMapped`. The tester's loop devices now leave the push waiting.

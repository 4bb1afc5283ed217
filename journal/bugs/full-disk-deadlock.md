# A full disk stopped a node for good

Found by the `custody` tester, a model, at the start of the round: `full_disk_deadlocks_journal`, `full_disk_deadlocks_journal_without_fault` and
`prune_fails_on_full_disk_after_restart`.

**Symptom.** Every commit failed with `ENOSPC`, also the one that would have freed a delivered payload. Pushes got no reply, and the node did not start again.
A gateway that did start refused `rm` and `prune`.

**Cause.** A commit takes at least 8 KiB however small its records are, but compaction was due by the size of the records. So custody signals used up the
headroom and the 1 MiB reserve, which nothing refilled. A compaction needs space too. At start-up, completing a cut frame threw. SQLite had no reserve at all.

**Fix.** On a full disk, compaction is due by the size of the frames. The reserve grows with the records, so that it holds a snapshot and the frames until the
next one. A write that fails takes only what it needs from the reserve, and what a compaction frees returns to it at once, because a store on the same disk or
another program would take any space that stays free. The catalog has its own reserve, so that its growth cannot drain the journal's. A cut frame is synced as it is.

Reusing log files in place was considered. It also withstands a program that retries its writes in a tight loop, but the positions of blobs are fixed before a
commit starts, so a commit cannot move to another file. Deleting a payload before its commit was rejected, because a crash would then report a loss.

The `disks` tester, a model, then stopped a node again with 6,300 pulls, whose records outgrew the reserve. An orbital node now rejects pulls for which
its disk has no space. That error is not listed as a transfer, because that would be a record too.

A gateway that was upgraded on a full disk had no reserve for its catalog, and could not `prune` (`upgrade_on_full_disk`, the same tester). The first start now
gives a gateway's catalog half of the journal's reserve. Doing so in orbit too deadlocked a node with a long queue (`upgraded_orbital_reserve`, by the `intake` tester, a model).

**Open.** If 0.3.0 has spent that reserve too, no block is free and every file holds data. Freeing any of it safely takes a commit, which takes a block.
That is so on an orbital node. A gateway that shares the disk with its store frees it with `prune`, which then needs no write; while its catalog is unwritable, the first `prune` can keep a file too many.

**Cost.** 12 MiB of each disk, or more with a long queue. On a full disk a commit can wait for a running compaction, and compactions write up to 8 times as much as commits.

**Tests.** `tests/custody/store/full_disk_test.cpp`, and the first two of `tests/system/test_full_disks.py`.

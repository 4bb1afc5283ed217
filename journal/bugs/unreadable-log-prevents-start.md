# One unreadable log kept a node from starting

Recorded as a limit of 0.3.0, and shown by the `recovery` tester (`unreadable_journal_log_prevents_start`), a model, at the start of the round.

**Cause.** A log without a readable block counted as a failed device, even if it had only 12 KiB.

**First attempt.** The node treated such a log at once as lost commits. The `disks` tester, a model, showed that this was worse, so it was undone.
A temporary error quarantined intact pushes (`transient_read_error_loses_pushes`). If the log became readable again, two pushes shared one payload file
(`read_error_reuses_payload_file`). While it stayed unreadable, no compaction succeeded (`unreadable_log_stops_compaction`).

**Fix.** A process repeats the entries of small earlier logs in its first commit, so their loss costs no record and no wait. For any other file, nothing tells a
temporary fault from a lasting one except time. Starts fail until they have done so in 10 distinct minutes. Then the file is linked into the
quarantine and replaced by an empty one, so its records never return.

**Cost.** The first commit grows by up to 32 KiB of entries. A lasting fault in the newest log or the snapshot stops the node for about 10 minutes. A fault that
ends later than that loses the file's commits; their payloads stay in the quarantine. 0.3.0 ignores the new entry and files.

**Compactions.** They gave such a file up too. The `intake` tester, a model, showed that a running node then lost accepted pushes at its next restart
(`compaction_discards_live_records`), so that part was undone. In 0.4.0 compactions fail, and logs accumulate, until the node restarts and loses the commits. A fix needs the records in memory.
One was built: the journal kept its entries in compressed blocks, compacted from those, and the scrubber started a compaction for a damaged file. Every record survived 16 combinations of
fault and file. It was not kept: the copy of the pass history and of recent commits raised the heap's growth in `EmptyPassesKeepMemoryAndDisksFlatExceptForTheBoundedHistory`
to 428 kB, and that test allows 256 KiB.

Dropping it was the wrong call: the test's bound was arbitrary, and the commits were not. Now `EntryBuffer` holds the snapshot's entries and those of later commits, a compaction merges them on its worker and reads no file, and the scrubber starts one
for a file with damage beyond repair. The entries are not compressed, which keeps the code short; the price is memory of at most twice the live records plus 512 KiB. A map of live records was rejected, because a compaction would have to copy it on the loop.

The heap in that test then grew by 1,016 kB. It now subtracts the entries that it finds in each node's journal files, bounds those by the live records, and keeps its limit of 256 KiB for the rest. That rest was 226 kB before, 272 kB with blocks of 16 KiB, and 253 kB with
blocks of 4 KiB. `DamagedJournalTest` crosses five faults with the snapshot and the log, and with a compaction and the scrubber.

**Tests.** `tests/custody/store/unreadable_file_test.cpp`.

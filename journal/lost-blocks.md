# Surviving a lost disk block

## Problem

Store format 1 was designed against bit flips, but disks lose whole blocks. Zeroing one 4 KiB block of a log destroyed 6 or 7 of 12
accepted pushes, because both copies of a record were adjacent and start-up deleted the payloads that no record named. `EIO` was
retried for ever. Going through every file of a data directory found four more single points of failure: a block of segment
records, a small payload beside its own parity, `node_id`, and the inbox's publication records.

## Options

Only the chosen ones were built.

| Decision | Alternative | Why it lost |
|---|---|---|
| A frame's backup and one XOR block, in the same write | A mirror file | A second sync for each commit |
| | Each block twice in one file | Twice the bytes for every small payload |
| | Distance between a payload and its own parity | 4 KiB of padding for each file, and no help for stations |
| A second copy of the segment records | Only hash the data again | After an eviction there is no state to start from. It is the last resort. |
| Delete only with evidence: a `.pending` file or a removal record | Delete unless the journal has a gap | A lost last log leaves no gap. |
| | Quarantine every unindexed file | Every crash during an upload would raise an alarm. |
| A source keeps unreadable ranges and reads them again | Drop them for good | A bus reset would destroy the only copy. |
| A node checks a peer's memory against its own list of boots | Compare commit counts | A rolled-back disk passes the old count before its next contact. |

A disk's position ignores the commits that store other disks' positions. Otherwise two idle nodes would make each other commit
for ever.

The smallest commit now takes 8 KiB.

## Slow syncs

Each batch of up to 12 MiB waited for its own two syncs, one batch of a payload after another, and kept its memory meanwhile. With
syncs of 200 ms that is 250 Mbit/s. Now a batch is only written, and one sync covers all batches since the last. `scenarios/slow_syncs`
reaches an efficiency of 0.967 at 1,200 Mbit/s, as `steady` does, and the station peaks at 136 MiB. A new payload file still costs a
directory sync in its first write, so many files just above 256 KiB remain slow on such a disk.

## Cost

`build/store_benchmark DIRECTORY` with both changes, three alternating runs on a machine with a load above 100, so only indicative.

| Phase | Format 1 | Format 2 |
|---|---|---|
| Ingest 3 GB: GB/s; CPU s/GB | 0.81 to 0.88; 1.38 to 1.54 | 0.75 to 0.97; 1.39 to 1.50 |
| Read | 1.7 to 2.7; 0.10 to 0.15 | 1.4 to 1.8; 0.10 to 0.12 |
| Custody of 64 KiB fragments | 0.84 to 0.98; 0.94 to 0.98 | 0.87 to 0.95; 0.90 to 0.97 |
| 10 kB files a second, ingested one at a time | 360 to 517 | 349 to 494 |
| 10 kB files a second, taken into custody | 11,000 to 15,100 | 14,500 to 15,000 |
| New large payloads a second | 584 to 1,078 | 486 to 963 |

# A new gateway's first listing

## Problem

A gateway without a catalog answered no `ls` until three serial steps had ended: every publisher replayed its share of 100,000 outcomes, every pull log was read,
and one thread read every commit again for the catalog. A year of checkpoints is 2,920 commits for each satellite.

| First `ls` of a new gateway; MinIO with 20 ms added, four shared cores | Before | After |
|---|---|---|
| 48 satellites with a year each (140,160 files): the newest 1,000 of the fleet | None after 108 s and 149,000 requests | 8.5 and 10.0 s, in 21,000 requests and 140 MiB |
| The same: all files of one satellite; its `latest` | | 8.5 s; 11.3 s |

`benchmarks/archive_history.cpp` writes the year.

## Changes

| Change | Gain, from request counts |
|---|---|
| Logs are indexed concurrently | The time was the sum over all logs: 26 s for 128 logs of 20 files. |
| Packs: one record with 64 commits | 2,920 requests for a year's log become about 100. Writing them costs one `GET` for each commit. |
| A publisher starts at the last snapshot, and replays no history | 100,000 requests become 128 for each log. Older outcomes were already looked up in the catalog. |
| A listing waits for neither publishers nor pull logs, and that of one node only for its log | Its time no longer depends on the number of satellites, but only on the store's latency under the rebuild's load. |

A pack is trusted only if the log has its last record, byte for byte, and each pack names the checksum before it. So a pack that outlives a restore is ignored.

## What remains

SQLite takes about 20,000 rows a second from one thread, which is now the limit. A listing of the **whole** fleet therefore meets 30 s up to about 500,000 files, or
170 satellites with a year each. At 4,096 satellites it takes ten minutes, and says meanwhile that the gateway is still reading. Meeting it there needs
the answer of another gateway, or a copy of a finished database (6 GB). The log of deletions has no packs either, and every listing reads it to its end.

## Two wrong answers of a rebuilt catalog

- An older `catalog.sqlite` kept its mark that the idempotency keys were recovered, although the statuses between its end and the journal's start were gone. The catalog now records that gap.
- A listing could have a file that had been copied back, while the status in memory said for up to 5 s that it was missing, so `rm` refused. `rm` now hashes the file itself.

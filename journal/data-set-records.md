# A data set is one record

## Problem

`obt pull PREFIX/` made one ticket, one ledger entry and one status for each shard and satellite, on every gateway: 6.1 KB each. The fleet refused more than
500,000, which is 122 for each of 4,096 satellites. A day of 32 MiB shards is 6,100 each, or 25 million.

| Satellites x shards, 4 gateways, directory store, 4 shared cores | Before | After |
|---|---|---|
| 256 x 200: memory of a gateway | 334 MiB | 49 MiB |
| 4,096 x 6,100: memory of a gateway | Refused; 150 GB by extrapolation | 283 to 298 MiB |
| Its submission | | 36 s |

## Design

The pull log gets one `DataSet`: the shared members of the pulls, the digest of a list of shards, and the indices that have no ticket yet. A later record
has ordinary tickets for the next indices, and says where they end. So satellites and stations see what they always saw, those of 0.4.0 too, and the append's
condition makes each ticket unique whichever gateway issues it.

- **The list is a record of its own**, named by its digest. In the pull record it would take 850 KB for each satellite, 3.5 GB a day, and be too large for a notice.
  Gateways keep 16 lists in memory, because one list for each satellite would take 6 GB.
- **The list has each shard's content.** With names alone, a `put` in the middle of a day would change what a job trains on. The collector reads the lists of pending data sets.
- **Ids are derived**: the data set's id plus the index. The command prints them at once, and the API derives the statuses of pulls without tickets for `status`, `wait` and listings.
- **Keys are resolved just before the append**, on its worker thread, when the catalog has every earlier record. The record keeps only the indices that are new or replaced.
- **The window** is the planned uplink of 30 minutes over the mean shard, within 8 and 1,024. It is refilled in the records that log outcomes, so it adds no request.

## Rejected

| Option | Why not |
|---|---|
| Reserve a range of ticket numbers, and expand without a record | A ticket names its predecessor, and a restore renumbers whole streams. Both would need a second form for ranges. |
| Compact the batches of the existing API into records | The client would still send and receive 25 million items. |
| Show a data set as one transfer | Scripts wait for, abandon and list single shards today. |

## Limits

- A single pull behind a data set, a command for a late shard and a deadline each issue all earlier tickets of that stream. Abandoning the data sets of a whole fleet therefore meets the limit of 500,000.
- With an idempotency key, each shard costs up to four lookups in the catalog.
- Lists are never deleted, like the pull logs that name them.
- A shard that is replaced and collected between the listing and the append fails its pull as `data_lost`. The collector needs two passes 10 s apart for that, and the append times out after 5 s.

# A copy follows the logs from a cursor

## Problem

A backup without changes hashed the whole destination, and read every record of both stores: 1,494 requests and 130 MB for 64 files with 192 deleted ones. Thirty days at 330 TB a day would take
11 days to read at 10 GB/s. It also exposed all files before any record, so an interrupted copy had files that no log knew, which a mirror cannot afford.

## Decision

One mechanism has two inputs: a cursor, and whether the destination is trusted.

| Cursor | Trusted | Case |
|---|---|---|
| The ends of the logs | Yes | The usual copy |
| Empty | Yes | The first copy, its continuation, and a copy after an epoch or a gap. It reads all records, but no file twice. |
| Empty | No | `--scrub`, and a destination without a valid cursor |

So the rules that earlier bugs had forced on the copy stayed in one place, and their tests now run on the incremental path. Five of those tests damage the backup, and needed `--scrub`.

| Question | Options | Chosen |
|---|---|---|
| What is the cursor? | The end of the destination's log; one record for each log; one record | One record. A commit is copied even if its file is corrupt, so the log's end proves nothing. The cursors must also agree with each other: a log that is read again behind the deletions' cursor shows deleted files as lost. |
| A file fails | Hold the cursor back; carry the file | Carry it. One corrupt file would otherwise make each run longer than the last. A damaged record does hold the cursor, because only a new epoch settles it. |
| How is a log's end found? | Read the next index; list from the cursor | List. A read cannot tell the end from a gap. |
| Which intent does the destination get? | The source's; one that is derived from the commit | Derived. The source's names its own staging, in its own back end's format, and costs a read. |
| When is a batch without files written? | At once; with the next batch that has one | Later. Under `prune --keep 1`, most commits name deleted files, and `latest` would fail in the destination for as long as the last file is staged. |
| Shards | A log of puts; `shards/sequence`; listings | Listings. A put takes its number before its intent, so the number is no cursor. A log would add a contended write to each put. |
| A restored store keeps the cursor of its restore | Scrub whenever `--from` is given; a gateway removes it | The gateway. Otherwise a second restore into the damaged store would exit with 0 and repair nothing. |

The cursor also carries what the window of records no longer shows: deleted files that the destination still has, the files that have bases, and the decided pushes with spilled chunks.

## A vanished successor

After `prune`, the loss of the newest file and `prune --vanished`, the copy removed the pruned files and had nothing of that stream. My first idea was to treat the vanished file like a corrupt one, which holds the
deletion log back. One finished stream would then have blocked every later deletion of the fleet, with status 0. Now the record is copied, and only that stream's objects stay, until a later file is copied.

## What it gives up

- Damage in the destination is found only by a scrub.
- A file whose commit and intent were a log's last records, and are lost before any copy, is found only by a scrub or in the next epoch. Listing `objects/` each time would cost a request for each 1,000 files.
- A copy without changes still makes four requests for each log, and lists shards and bases: a request for each 1,000 keys.

## For a mirror

`follow_logs()` takes any set of logs, so an owner can run it for its own. The cursor would need one record for each owner, and the shards a log.

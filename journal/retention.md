# Retention runs on each owner, and reads a file only as a last resort

## Problem

`prune` was one process that took the streams in turn. It hashed the newest file of each, wrote up to three deletion records for each, and probed every file that it deleted. With 20 ms of latency, 64 streams took 37 s.
A `prune` with nothing to delete still made a request for each stream. And somebody had to run it.

## What a deletion needs

The promise is never to delete the last intact file. The [fingerprint](file-state.md#damage-that-keeps-the-length) shows that no program has written a file since its verification, but not that its sectors are sound.
So a deletion needs two unchanged newer files, or one that has just been hashed. A file that stays only because of its age counts too, so `--older-than` alone rarely hashes.

| Option | Verdict |
|---|---|
| Remember when each file was last hashed | Under `--keep 1`, each deletion has a new kept file, so it saves nothing. |
| Trust the verification at publication, if it is recent | A clock would decide. |
| Hash every changed file that is kept | After a restore all have changed, so `--keep 100` would read 100 files each time. It first stopped at the first intact one, and so counted overwritten files. Now the others are hashed too, and the process caches each result for its fingerprint. |

Streams are examined on 32 threads, and those that finish during one deletion share the next record. Fixed batches would make a verified file wait for the slowest hash of its batch.

## The rules

They are a log, so backups, the reserve of a full store and receipts cover them without new code.

| Question | Chosen | Why |
|---|---|---|
| Several rules match | Only the most specific | As independent prunes, a general `--keep 1` would override each exception. |
| A deletion is under way when its rule is removed | The command appends an empty deletion record, and a deletion reads the rules after the end of that log | It is the fence of restores. Without it, a long hash would delete minutes after the command. |
| The store is restored | `archive accept` suspends the rules | A lost removal would otherwise delete what the admin meant to keep, before any command could prevent it. A listed problem and a full store are the smaller harm. |
| Where are the cursors? | In memory: each node's log position, and each stream's newest file or next expiry | The deletion log and the catalog already store what is done. A restart costs one read of each owned log's end, and no request for a stream. Stored cursors would add a write to each round. |

Rules do not cover shards. Their deletion asks every gateway for its pulls, and is no work of one owner.

## Measurements

`benchmarks/archive_maintenance.py`, three runs of each binary on a busy machine. The old runs alternated with new ones, two of which failed in the script and were repeated afterwards.

| Step | Before, s | After, s | MB read, before and after |
|---|---|---|---|
| prune to 2 | 39.8, 40.3, 40.8 | 1.43, 1.55, 1.54 | 137, 0.5 |
| prune to 1 | 35.9, 36.1, 35.9 | 1.35, 1.24, 1.32 | 136, 132.5 |
| prune of nothing | 1.58, 1.59, 1.60 | 0.15, 0.19, 0.14 | 0.1, 0.0 |
| first backup | 22.4, 22.0, 20.1 | 9.06, 9.55, 11.0 | 135, 133.6 |
| backup without changes | 4.6, 4.4, 4.1 | 1.72, 1.68, 1.7 | 134, 0.1 |

With files of 2 MB, the gain in time is that of concurrency and shared records: `--keep 1` still hashes, and is as fast as `--keep 2`. Omitting the hash shows only in the bytes. The two were not built separately.
A backup without changes is 71 requests, most of them in sequence. A first backup is bound by four round trips for each batch of the longest log.

**A mistake.** The rewrite first dropped the check that a kept file still exists after its hash. An existing unit test caught it.

## `rm` of a kept file

A later tester delayed the deletion record of `--keep 1` in a proxy, and deleted the newest file meanwhile. `ls` then listed two files, and the delayed deletion took both: its retry followed the record of `rm` without
looking at it. A catalog that lacked another gateway's deletion had the same effect in principle. Now each attempt to append first confirms that the catalog, which has just applied the log, still lists the kept files.
Otherwise the streams of that batch are examined again. That costs no request to the store.

## The same for shards

`prune shards/` had the same race, and a test left no shard. Their tombstones have no order, so each deletion of shards now appends a record to the deletion log, after it has finished the previous one and confirmed its kept shards.
The first version put the entries into that record. A restored backup then applied a deletion that the backup had deliberately deferred, so the record names a key below `shard_deletions/`, which no backup copies.
A store that is too full for those records deletes without them, and only confirms first.

[Symbolic links](symbolic-links.md) have their own entry.

# Gateways upgrade together, and convert the store when they start

## Problem

Release 0.4.0 let gateways of two releases share a store. For that it kept two forms of every shard record, a marker for each gateway, the lock of the old
collector, and a second copy of each foreign tar. The bug entries show what that bought: `downgraded-gateway-loses-puts`, `shard-upgrade-regressions` and three
`old-gateway-*` entries. One loss had no fix: beside a gateway of 0.3.0, a deletion or a repeated request could destroy a confirmed `put`, because that release
replaces keys in place. Every further change of the store would have needed its own mixed mode.

Stations hold the data through any outage of the archive, so a few minutes without gateways cost only time. Satellites cannot be reached at will, so those of
0.4.0 still have to work.

## Decisions

**The fence is an identity record without ids in the fields that earlier releases read.**

| Option | Result |
|---|---|
| A placeholder id, as 0.4.0 did for 0.3.0 | Stops a gateway. But `archive copy` of 0.4.0 copies whatever archive it finds into an empty directory, and would omit what it does not know. Two converted stores would also have one id. |
| A record version that 0.4.0 rejects | It takes the record for damaged, and falls back on `identity/ids/`. |
| No ids (chosen) | Gateways of 0.3.0 and 0.4.0 refuse, and so does the copy of 0.4.0, as source and as destination. Their message is wrong: it says that the store is empty. |

The record now has a format number, so the next release can refuse with the true cause.

**No progress is recorded.** Each step finds its own work, and each gateway runs all steps before it serves. I first wanted a "converted up to N" field. It
would be wrong after a restore of only `shards/`: the old names would be invisible, and the collector deletes objects that no record names. A marker for each step has
the same fault. With nothing to convert, the present step costs four listings. `ArchiveMonitor` repeats the migration after every probe that did not find the store
intact, which covers a restore under a running gateway.

**No lock.** A converted record's key depends only on the old record, and is below every version that a put can get. So a gateway that pauses in mid-conversion
can only write what is already there, or what a later put or tombstone hides. A lock would need a timeout, or an operator, for a gateway that dies with it.

The version is `0000000000000000-TIME`. With one constant version, restoring an older backup over a newer store would have replaced the later put. With the time as
the number, a clock that was ahead would have put the old record above a version of 0.4.0. Hexadecimal digits sort below the `-legacy` of 0.4.0's tombstones, so those
need no conversion. The record gets no intent: another gateway's collector would abort it as an interrupted put.

**`archive copy` runs the same steps on a view of its source**, which keeps changed records in memory. Converting the source in place would change a backup, fail on
read-only media, and stop the gateways of a fleet that is only being backed up with the new program. Keeping the old readers in the copy would have kept most of the code.
The view's memory grows with the records that it converts, up to 32 KiB for a small shard of 0.3.0.

**A full store.** If the fence cannot be written, the gateway serves anyway, so that `rm` can free space, and repeats the write each second. A step that fails for
lack of space does stop it: a sweep that cannot see the old names would delete their content.

## Not converted

| | Why |
|---|---|
| `tars/` to `layouts/` | The reader is 8 lines. A converter needs each file's key, which only the publication logs have. The duplicates below `tars/added/`, which 0.4.0 removed at its first deletion after a mixed phase, are now left. |
| Hard-linked bases | The conversion copies whole checkpoints, so it stays a background job. At start-up it would delay publication, and delete no code. |
| Version 1 records and manifests | They are write-once or signed. |

## What went wrong

The view passed its unit test and failed every restore of a 0.3.0 backup: the copy syncs the directory of each version that it reads, and that directory existed only
in memory. The unit test's simulated disk accepts such a sync.

I assumed that the empty ids also stop `archive copy` of 0.3.0, and removed the `format.commit` record with which 0.4.0 had stopped it. A run of that binary against MinIO
exited with 0: it only checks that the identity record exists. The conversion now writes that record too. A store that a later release has formatted, or has
filled by a copy, need not have it.

## Tests

`tests/migration/archive_migration_test.cpp` cuts the power at every disk operation, and pauses one gateway before each of its writes while another finishes, puts, deletes
and collects. `test_store_migration.py` uses stores that 0.3.0 wrote, in a directory and in MinIO, and the binary of 0.4.0. CI no longer builds 0.3.0, so the states
that only it could write are stored files: see `tests/system/release_histories.py`.

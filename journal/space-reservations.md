# Later work never holds space that earlier work needs

## The problem

Release 0.4.0 had five known stalls that only more disk space ended. Each had been patched by itself, and the patches had become a mechanism of their own:
`BacklogLimiter` had a stall timeout, three exceptions to it, and a rule for half-full stations.

| Stall | What held the space |
|---|---|
| [A backlog on a shared disk](bugs/backlog-fills-shared-disk.md) | Payloads of later files |
| [A rejected backlog](bugs/limited-backlog-fills-station.md) | The stations' storage and backhaul, and the downlink |
| [Unpublished bases](bugs/unpublished-bases-fill-store.md) | Bases, which nothing could take back |
| [`prune` and `ls` after a restart](bugs/prune-fails-in-full-store.md), [`rm` of equal pushes](bugs/two-pushes-share-a-path.md), [deleted shards](bugs/shard-deletion-in-full-store.md) | Everything: a record had no space |

The random test below showed a sixth, which was not listed: spilled payloads fill a store on its own disk in the same way.

## A reserve for records

`reserve/` has 16 filler records of 256 KiB. A log record that finds the store full removes one, and is written again.

| Option | Verdict |
|---|---|
| A margin of free space | S3 does not report free space, and any other program takes a margin. |
| One file that is truncated, like `DiskReserve` | S3 cannot truncate, and gateways would need a lock. Removing one of 16 records needs none. |
| Every record may use it | Small shards and ground pulls are records too, and would use it up. Only `records/`, `deletions/`, `logs/`, epochs and deletions of shards may. |
| Catch up without finishing the open batch | It helps `ls`, but not a recovery, and `StagingCleaner` would discard the objects of that batch. |

Empty or tiny files fit into what a filler releases, and each batch of them would take further fillers. So a gateway stages nothing from a use of the reserve until its probe has refilled it.

The fallback of removing files before their record stays, because a store that an earlier release has filled has no reserve, and because a service may stay "full" after a small deletion.
`DeferredShardDeletions` is gone. If neither the reserve nor the removal makes room, the command now fails and says so.

**Wrong guess.** The S3 client treated 507 as transient, so each attempt took 3 s, and a store that stayed full cost 16 of them: one `prune` took 80 s in a test. It no longer repeats a 507.

## Bases stay in staging

A checkpoint was written to its base, the base was exposed, and the visible file was staged as its copy. An exposed base cannot be taken back, because another gateway
that finds it stages only the visible file.

| Option | Verdict |
|---|---|
| Stage checkpoints one at a time | 0.4.0 did so on a shared disk. It is 2 to 3 times slower, and two gateways still deadlock. |
| Publish without a base when space is short | The orbital node takes `visible` as proof that the base is retained, and 0.4.0 cannot be told otherwise. `prune` and one lost disk would then lose a delta. |
| Remove the base of an unpublished file | A paused gateway could remove it after another has published the file. |
| Reservations that gateways share | They need records, leases and a timeout. |
| **Copy from the staged base, and expose it last** | Chosen. Until a file and its predecessors have all their bytes, a discard returns everything. |

With that, two gateways need no shared reservation: whichever fails first frees its space for the other. S3 can copy only from a completed upload, so there the base is still exposed first.

Seconds from the gateway's start to the last file, on a shared ext4 disk, 4 cores of a machine at a load average of 30 to 45. The backlog was at the station, and the runs alternated.

| Backlog of checkpoints | 0.4.0 | Now |
|---|---|---|
| 200 of 1.2 MB | 2.51, 2.71, 2.86, 2.61 | 3.46, 1.09, 1.12, 1.71 |
| 40 of 8 MB | 1.97, 2.01, 1.96, 2.03 | 1.07, 1.03, 1.11, 1.14 |

The slowest run is the first one, and its cause was not traced. The gain is that of concurrent staging; this disk had too much space for the reservations to act.

## One reservation for each file

`SpaceReserver` admits the first fragment of a push only with the space for its payload, staging and base, and those of its predecessors. It has no timeout.

| Rule | Why |
|---|---|
| Reservations add up; staging space is not assumed to be reused | The banker's rule, free space for the largest staging, is unsafe: a stream's first file stays under `prune --keep 1`, and takes space that later payloads were given. |
| The next file of a stream must reserve too | 0.4.0 always admitted it, so the first payloads of several streams could fill the disk together. |
| A later file leaves as much free as is reserved | A blocked stream would otherwise reserve the whole disk. It also leaves room for a predecessor whose manifest is late. |
| The next file ignores the reservations of streams that cannot use them | After a restart every stored payload counts as reserved, and two streams could wait for each other. |
| Only a fragment reserves | A manifest whose data is in orbit must not keep out a file whose data is at a station. |

A gateway does not drop stored ranges instead: other nodes may have evicted theirs because of its claim.

## The pause

A rejection alone makes the sender repeat the range every 200 ms, and makes the station look failed. So `PeerStatus` names the first paused position of each stream and chain.
A list of ids would lag by one file each time, and the order of ids depends on a clock.

The first design passed each pause on to orbit at once. That wastes passes whenever a shared disk is merely smaller than the backlog, although stations have room. A station now passes it on only
when it is half full. A station that filled up while the gateway was down would still block the other streams, so paused ranges count as pinned, which gives it transit storage on top.

## What remains

- On S3 with a quota, the bases of unpublished checkpoints can still fill the bucket, and spilled payloads are not limited.
- Two gateways that share a disk reserve separately, so their payloads can together take more than one would admit.
- A station or an orbital node of 0.4.0 ignores the pause, and repeats rejected ranges.
- A store that an earlier release filled in the middle of a batch or a recovery has no reserve, so `ls` and `get` wait for a deletion.

## Tests

`test_random_backlogs.py` pushes 24 random files in up to four streams, shrinks the disk to the kept files plus one, and prunes until all are visible. It has three layouts: a shared disk,
a spilling gateway, and two gateways. 20 seeds of each passed. On 0.4.0, both default seeds of the spill stall, and those of the other layouts pass; the directed tests cover those.
They are `StoreReserveTest`, `InterruptedStagingTest`, `test_limited_backlog.py`, `test_full_disks.py` and `test_full_store_bases.py`.

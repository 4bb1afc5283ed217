# Independent check of accidents

The authors of the archive identity, the disk format, chains, tickets and compression tested their own cases. This check
was written from the manual and the issues, by a model that wrote none of that code. It ran about 400 cases on real processes on one
machine. Restores, unmounts, replacements and most lost bases ran on a directory and on MinIO; damage to single files, full disks
and obstacles ran on a directory only. Clocks came from libfaketime, full disks from tmpfs, `EIO` from
`tests/system/unreadable_blocks.cpp`, FUSE from bindfs, and deltas from a trained series. The last broad run was at a2aed99.

## What was tried

| Kind | Cases |
|---|---|
| Store | Empty at start-up, with and without a wiped gateway or a reachable station; vanishing, read-only, full, without inodes or hung while running; gateways on two copies |
| Restore | Seven combinations of store, gateway, station and orbital node; `objects/`, `records/` or `identity/` alone; while running; undone again; the manual's recipe |
| Files deleted, truncated, zeroed or unreadable | Identity, positions, records, pull log, shards, plans, pins, bases, catalog, journal, payloads, staged files |
| Obstacles | Seven kinds, below `objects/` and `inbox/` |
| Order | An older file at a silent station; clocks in 1972 and a year ahead; key rotation; ground requests through two gateways; 95 s without stations |
| Nodes | New id, new name, removal, swapped ids, swapped data directories, replaced stations and gateways; a gateway whose clock S3 rejects |
| Commands | `rm` and `prune` beside deltas and pulls; cursors; 205,000 transfers; HTTP framing; plan samples; `watch` with five framework layouts, and beside rotation with kills |
| Random | 32 histories of 22 pushes, with pulls, kills, wipes, restores and unmounts. All passed. |

Not tried: NFS, Amazon S3, expired credentials, expiry of many records, Lightning, and partitions other than stopped processes. The takeover
was not timed. The case of a wiped station did not confirm that orbit had evicted its copy.

## Fixed, and checked again

| Accident | Result before the fix |
|---|---|
| A staged file is damaged while a compressed transfer is decoded | **Wrong bytes were published.** The decoder hashed what it wrote, and nothing read it back. |
| A pin is truncated or unreadable | The stream blocked, although the visible base was intact. |
| A delta returns from a decommissioned station after `prune` | Its base was gone, so it failed instead of being recovered. |
| A payload's states file is lost | The push failed, although its data was intact. |
| A gateway's payload file is deleted in flight | The write was retried, and the stream blocked. |
| A custodian is removed from the cluster, or decommissioned | No repair within 170 s, or one after 148 s. |
| An orbital node is renamed | Its next push waited for a predecessor that was visible. |
| A node gets a new id while a station holds its push | No gateway listed the push. It is now recovered. |
| A file or a dangling link has a stream's path | All of the node's streams blocked, or no problem was listed. |
| A gateway publishes with its clock in 1972 | `prune --older-than 30d` deleted the new file. |
| A shard's location record is zeroed; its payload is unreadable | The advised `put` failed; the pull stayed `receiving`. |
| The orbital disk is full for 6 s | An accepted pull was refused. |
| `rm` of a file that a ground request names | It succeeded, and the pull failed. |
| A temporary file is created and deleted in a finished checkpoint | `watch` skipped the checkpoint with status 0. |
| One block each of `catalog.sqlite`, `-wal` and `-shm` is zeroed while running | In 2 of 10 runs, 260 and 750 of 6,002 files left `ls`, with no problem. One WAL block alone did no harm in 14 runs. |
| The node resends a base after a corrupt pin | `publication_blocked` was still listed 10 s after publication. |
| An idle station's `disk_error` ends | The gateway still listed it after 100 s, because stations reported only on transfers and contacts. They now also report every 10 s. |

Most faults were in files that compression added, or in a second form of a handled fault: a zeroed pin was repaired, and a truncated one was not.

## Open when the check ended

| Accident | Result |
|---|---|
| A node loses its disk and keys while a station holds its push | The push waits without a name, and its successor is published. |
| `EIO` on an old commit record, or on `identity/archive` | The node's publication waits, or the gateway does not start. Both name the file. |
| The gateway and the only station are wiped while the store is unmounted | The real store is then refused as foreign. |
| The store and the orbital node are restored | The gateway lists a lost pull as `visible`, without `lost_with_disk`. |
| The store and the gateway are restored | A newer ground request that had not reached orbit disappears. Only `store_rolled_back` is listed. |
| Only `objects/` is restored | Newer files leave `ls` like manual deletions, with no problem. |
| A watched directory is copied without its times | `watch` pushes its checkpoints again. |

Two documented limits were seen. A sequence number is used again after the store, the gateway and the orbital node are all restored,
and a restored inbox uses its numbers again.

## What became of the open cases in 0.3.0

| Accident | Result |
|---|---|
| A lost disk and lost keys | Unchanged: the push is `failed` with that reason. A manifest that does not verify cannot name a stream, or a station could block any stream. |
| `EIO` on a commit or on `identity/archive` | The commit is rebuilt, or counts as lost, which `accept` resolves. The id has a second copy. |
| Wiped ground nodes and an unmounted store | No gateway creates an identity any more. See archive-epochs.md. |
| A restored store and orbital node | The pull has `lost_with_disk`. |
| A restored store and gateway | Unchanged: only lost disks knew the request. |
| Only `objects/` is restored | `obt archive accept` lists the newer files as `failed`. |

# Collecting shard content

**Problem.** Putting a shard again left its old payload, chain and deltas in the store for ever, and shards could not be deleted.
Content is addressed by its hash, so several names, pulls and deltas may share it, and any gateway may put the same content again
while another deletes it. The store offers only write-once creation: no conditional delete and no transaction.

| Option | Result |
|---|---|
| Reference counts | Needs an atomic update across two records. A crash between them leaks or loses data, and old stores have no counts. |
| Mark and sweep with only a grace period | A put that is paused between its location and its name, or a paused sweep, loses an acknowledged shard. A clock would decide. |
| Locations under unique keys | No exclusion is needed, but each read needs a listing, and a gateway on 23e9e9e could not serve new shards. |
| Mark and sweep, with a writer record and a collector lock (chosen) | Safe under any pause of a put or a sweep. A put makes four more calls to the store, and its two uploads now complete concurrently. |

These were compared by analysis; only the last was built. The lock names only the keys that the previous pass found unused, so
other puts never wait. A retirement record triggers a pass, so an idle archive costs one listing every 10 s.

**Cost.** `obt put --each` of 800 new shards of 1 kB, alternately on four cores of a busy machine, in seconds:

| Store | 23e9e9e | With the writer record |
|---|---|---|
| Directory on ext4 | 1.50, 1.66, 1.00 | 1.77, 1.60, 1.22 |
| MinIO on ext4 | 7.1, 9.7, 12.3 | 9.0, 11.1, 13.6 |

That is up to 26% for the smallest shards, and includes this version's other changes to the store. It is a fixed cost for each shard, and
we accept it because the alternative can lose an acknowledged one.

Pulls take no lock. One that has resolved a name appears in the collector's ledger or catalog within a second, and a key must be
unused in two passes 10 s apart, with every gateway in contact. If that fails, the pull is `failed` as `data_lost`, which is visible
and loses nothing that still has a name.

**Wrong guess.** The first design deleted a replaced checkpoint at once. But the usual loop puts `model` again and pulls it as a delta
against exactly that checkpoint, so every pull would have travelled whole. The last checkpoint pulled in each stream is now kept
while its name exists.

# Write-once versions of shards

**Problem.** Names and locations were read, compared, and then replaced or deleted without a condition. Any request may be repeated, land late or
come from a paused gateway, so the lock of [shard-collection.md](shard-collection.md) did not protect them: see
[bugs/shard-keys-reused.md](bugs/shard-keys-reused.md).

| Option | Result |
|---|---|
| A mutex for each name | Fixes `prune` beside `put` on one gateway, and nothing else. |
| `If-Match` on replacements and deletions | A directory has no such operation, bucket policies may deny it, and equal bytes have equal ETags. |
| One log of all shard changes | Safe, but it serializes all puts and needs snapshots. |
| Consecutive numbers for each name | A late request creates a collected number again, and a reader cannot probe across the gap. |
| Unique, ordered versions that a listing finds (chosen) | A late request can only create a record that a higher one supersedes. Each read needs a listing. |

These were compared by analysis; only the last was built.

- **Names.** A put creates an intent and then its record. A deletion creates a tombstone for the version that it has read. The highest version
  decides, and a deleted name keeps its tombstone, which is also how a backup tells a deletion from a loss.
- **Content.** Each upload has its own location. The collector records the keys that it may delete, then reads the references. A put or a claim
  creates its reference, then reads those records. One sees the other, and neither waits.
- **Pulls.** A ticket is a reference that appears only when its append lands. Fencing every pull log in each sweep would add up to 8,640 records
  a day to each, so a gateway marks the index for which it looks shards up, and the collector fences only those.
- **Full stores** accept neither tombstones nor sweep records. See [bugs/shard-deletion-in-full-store.md](bugs/shard-deletion-in-full-store.md).
- **Upgrade.** Old records are read in place. While a 0.3.0 gateway shares the store, puts use its keys, because its collector would delete
  whatever it does not know.

**Cost.** Seconds for `put --each` of new shards and for `get` of their prefix, three alternating runs each, on ext4 of a heavily loaded machine:

| Store | Release | Put 800 of 1 kB | Get | Put 200 of 100 kB | Get |
|---|---|---|---|---|---|
| Directory | 0.3.0 | 1.3, 1.9, 1.4 | 1.7, 1.9, 1.6 | 1.1, 0.9, 1.2 | 0.5, 0.5, 0.5 |
| Directory | With versions | 2.3, 2.5, 2.4 | 2.1, 2.0, 1.8 | 1.4, 1.1, 1.5 | 0.8, 1.0, 1.0 |
| MinIO | 0.3.0 | 4.4, 4.5, 3.8 | 2.6, 2.8, 2.4 | 5.3, 5.7, 4.8 | 0.8, 0.9, 0.7 |
| MinIO | With versions | 8.0, 8.7, 7.6 | 3.3, 3.3, 2.5 | 6.9, 6.9, 4.3 | 1.0, 1.1, 0.5 |

The smallest shards take about twice as long to put. Each range that a pull reads also costs a listing, which was not measured.

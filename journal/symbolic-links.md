# Symbolic links in a directory store become hard links

**Problem.** A deduplication tool replaces a file with a symbolic link to an equal one. Removing the target then destroys both. The first fix stopped the pruning of a stream while one of its kept
files was a link. It missed links from other streams, `rm`, backups, and the likeliest case: a checkpoint that is linked to its own base, which the collector removes.

| Option | Verdict |
|---|---|
| Ask the catalog for files with the same SHA-256 | It does not know the members of directories, and a cache must not authorize a removal. |
| Watch the store with inotify | It misses other machines, and whatever happens while no gateway runs. |
| Keep each target while a link names it | Every collector needs that rule, and retention would retry for ever. |
| **Before a removal, replace each link into the store with a hard link** | Chosen. It is one place, below every caller, and the removal then does what was asked. |

Nothing names the links to a file, so finding them takes a scan of `objects/`, `recovered/`, `bases/` and `shards/`. That is a cost which grows with the archive, against the design's rule, and was accepted because
the alternative loses data. With 100,000 files in a warm cache, on four cores of a machine at a load average of 75, `obt rm` took 0.91, 0.95 and 1.13 s instead of 0.03 s. A cold cache and NFS were not measured.

One scan serves the removals of the next 100 µs for each entry: 20 s in that store, where the next `rm` took 0.08 s. The time follows the count of entries and not the scan's duration, so that load does not widen it.

**Limit.** A link that is created in that time, or during the scan, is not seen. No scan can close that gap, because the tool itself may link to a file that was removed after its comparison.
Links that are not at an object's path, such as `STREAM/latest`, stay links.

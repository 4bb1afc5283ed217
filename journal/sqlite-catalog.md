# The catalog in SQLite

## Problem

The catalog held the last 200,000 final statuses in memory and in the journal. Older checkpoints vanished from `ls`, `get` and
`verify` although they were in the store. Event cursors were 1, 2, 3 on every disk, so a cursor from a replaced gateway skipped events silently.

## Where a status lives

| Option | Result |
|---|---|
| SQLite only, read from the loop | A cold page stalls the loop, and a final status is no longer atomic with the log position and the released payload. The simulator needs an SQLite VFS. |
| A Bloom filter in front of it | Memory grows with the count, and a hit still needs the status. |
| **The journal first, SQLite behind it** | The newest 100,000 stay where they were, so c390eff's records migrate by the ordinary copy. The loop loads older ones asynchronously. |

The journal repeats whatever SQLite loses, so commits need no sync (`synchronous = NORMAL`), a damaged file is replaced, and the simulator
uses `:memory:`. Only this option was built.

## Indexes

A query may combine node, direction, state, stream, sequence number and name, and asks for the highest ids. One index for each combination is
too many, and with fewer a rare match scans every row. So rows with equal node, direction and state share a category number that leads every
index, and a query merges one index range for each matching category. A sequence number without a stream still scans an index.

## Cursors

| Option | Result |
|---|---|
| A random prefix for each disk | A rolled-back disk keeps its prefix. |
| A position in each node's log | Refusals are in no log, and the cursor grows with the fleet. |
| **The event count and a 20-bit checksum of the set of ids** | Still an ascending integer below 2^53. It works wherever the same events precede it, and is otherwise refused, except once in a million. |

## Cost

A row takes 510 bytes with its indexes. Inserts fell from about 25,000 a second at 1 million rows to 20,000 at 10 million, on a busy
machine, so a gateway needs at least 8 minutes to rebuild a catalog of that size. Queries were not measured with a cold page cache.

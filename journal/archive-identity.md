# Empty, foreign and restored stores

## Problem

At c390eff a gateway trusted whatever was at `store`. On real processes:

- Started on a bare mount point, it published b there, and every other copy was freed.
- After a restore that lacked b, b stayed `visible`. A replaced gateway then blocked the stream for good.
- An empty `SEQUENCE` directory was taken for a file that had been exposed and then deleted, so nothing was published.

## Who remembers the identity

| Option | Result |
|---|---|
| An id in `cluster.toml`, or a format command | A new fleet needs an extra step. |
| Only the gateway's disk | A replaced machine, the likeliest time for a missing mount, is not covered. |
| Wait for every ground node | A new fleet does not start while one station is down. |
| Any node's contradiction stops the gateway | One station with a stray disk stops the archive. |
| **Ask whoever is in contact, and take the majority** | Data arrives only from a node in contact, so its bearer has always answered first. |

Only a node's first answer counts, because later ones repeat what this gateway told it.

A probe every second was not enough: in the S3 test the running gateway published into the emptied prefix between two probes.
Each write of a record now reads the identity too. On S3 the two requests are concurrent, and a failed check closes the store before
the object is exposed.

## Who remembers what was published

| Option | Result |
|---|---|
| Stations keep copies of the log's records | Needs no knowledge of their content, but a copy lags the final notice, so a restore can still block a stream. About 300 bytes a file at two stations, for ever. |
| The node reports its newest outcome | Notices arrive out of order, so the newest does not imply the others. |
| The node reports each stream's highest number at a gateway's start | Misses a notice that a station delivers afterwards, and grows with the number of streams. |
| **The gateway follows the node's event feed** | A node has either the push or its outcome, so this is complete. It costs one id for each file on the downlink and a query every 20 s, and runs all the time, not only after an accident. |

Only the last was built. The counters in `identity/positions/` add an alarm at start-up, hours before every node has had a pass.

A lost file is reported as `failed`, not in a new state, so that existing alerts, `obt wait` and `obt abandon` apply to it. For the
protocol it stays final, because nobody holds its bytes.

## Deleted files

Users may delete objects themselves, so each listing asks the store. Storing that result would make later listings faster, but a mount
that is absent for a moment would then hide files for good. Only `obt rm` and `obt prune` record a deletion.

An empty `SEQUENCE` directory is now replaced. The price: a file that is deleted between its exposure and its commit, across a crash, appears again.

## What the simulator found

With store faults in a fifth of the seeds, 16 of the first 5,000 failed. The main causes:

- The notice of a missing file was sent once, and could be lost. The node now lists its missing files in every reply.
- A station kept answering "released" for a push whose publication the restore had undone, so the node waited for ever. It now
  forgets those ids when a gateway restarts or the store has a new generation.
- A restated outcome whose chain was unknown was placed after the head. When old records expire the head is newer, and the running chain's
  pushes went to `recovered/`. It is now placed at the head, once the running chain is linked.

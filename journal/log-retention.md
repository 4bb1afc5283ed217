# Why the archive keeps its publication log

**Problem.** `obt prune` deletes files, but `records/NODE/` keeps two small records for each batch, and a snapshot for every 256.
An inbox trims its log, because that log has one writer. The options for the archive were compared by analysis:

| Delete | Gain | Cost |
|---|---|---|
| Commits below a snapshot | Bounded size | Commits are the only listing of hashes and outcomes. A new gateway could not list or verify the older files, and could not tell a late copy of an old push from a new one. |
| Those commits, after packing them into larger records | Fewer keys, equal bytes | The same as for intents, below, and a new stored format |
| Intents behind their commits | Half the growth | The failed creation of `INDEX.intent` is what stops a paused gateway before it exposes objects under stale sequence numbers. Every batch would need another read between its intent and its exposure, and a gateway of 23e9e9e does not make it. The intent is also the only source from which a damaged commit is rebuilt. |
| Superseded snapshots | One key in 513 | A reader skips lost commits by the next snapshot, so it would skip more of the intact ones. |

So a safe design exists only for a constant factor, and costs a round trip of each publication and the redundancy of each commit.
All records stay. Packing is the option to build if the number of keys ever matters.

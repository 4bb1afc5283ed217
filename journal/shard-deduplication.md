# Fetching a shard once for each station

**Problem.** A station keeps data by transfer, so 24 nodes that pulled the same 16 MB cost 24.5 times that on the backhaul and from S3.

| Option | Result |
|---|---|
| A read cache in the gateway | Spares S3, but not the backhaul. Not built. |
| A station store addressed by content | Also spares the station's disk. But signals, eviction, audits and the journal all count by transfer. Not built. |
| Copy ranges between pulls on the station (chosen) | No new message or format. The disk holds as much as before. |

A pull waits for ranges that another pull has demanded, unless it is more urgent or that fetch has stalled for 2 s. To learn a pull's payload,
the station demands its reply first.

Copying alone helps only nodes that are in contact together: a finished pull's data was released before the next node's pass. Keeping finished pulls
would have left entries that no final notice ends. Instead the gateway sends the reply of another pending pull, and the station copies its data there.
It picks the newest, because the next in order would make every station copy the shard once for every node.

**Measured:** 24 nodes cost 1.01 times the bytes on the backhaul, for requests from orbit and from the ground, and 1.02 times from MinIO.
Nodes that request equal content under different names at the same instant still fetch their first window each.

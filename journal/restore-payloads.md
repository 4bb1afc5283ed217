# Restores: payloads, pulled bases and passes

## Problem

A restore crossed the uplink at ratio 1.00, the resumed job's first push had no base, and the planner gave the replacement satellite only its fair
share of the antennas. 40 GB took about 22 hours.

## When to encode

A signed reply contains the payload's size and SHA-256, so the whole payload must exist before its first byte is sent.

| Option | Verdict |
|---|---|
| Keep each push's payload | Most are deltas against a base that the puller lacks, and almost no checkpoint is ever restored. |
| Encode each range when it is demanded | The hash still needs one whole pass, and gateways of different versions would send different bytes. |
| **Encode at the request, and store it like a shard** | Reading, deduplication and collection exist, and a write-once record gives every gateway the same bytes. |

It costs 4.6 CPU seconds a GB, so 40 GB take three CPU minutes, on up to 8 cores, against three hours on the link. A ground request pays that before the
pass, and a request in orbit during it. The elapsed time on an idle machine is not measured. On a busy one it was 4 s a GB with a directory and 10 with
MinIO, where the payload's parts are uploaded one at a time. Only the node's own gateway encodes, four files at once. The others poll the record.

Release 23e9e9e serves any content that has an `origin` from the visible file, whatever its compression, which would put wrong bytes into station
caches. So an encoded restore has the new field `encoded_origin`, and an old gateway takes it for a shard. An old satellite would then name the file
`latest`, so a ground request is renamed to its file, and that satellite's own requests stay uncompressed unless they name the file.

## The base of a ground request

| Option | Verdict |
|---|---|
| The gateway assumes a base, and the node fetches it if it is wrong | A wrong guess costs 1.5 to 1.9 times the payload without a base, and stalls if the archive has pruned that base. |
| The node offers a base when it adopts the request | Exact, but the encoding takes place during the first pass, which then needs a gateway. |
| **The reply names both payloads, and the node chooses** | Two encodings. An old satellite ignores the second. |

The same choice handles a base that is lost later, and a payload that cannot be encoded again: the node signs another content. Its last resort is the
visible file, whose content it can compute by itself.

Wrong guess: that a request overrode the reply everywhere already. 200 simulated runs with checkpoints requested on the ground found two faults. A sender
sliced a chunk of the previous payload and aborted. And a request went only to the first station, so a second one, with the reply's payload, rejected the
delta for ever. Both are stored histories now.

## Pulled bases

| Where the archive retains the base | Verdict |
|---|---|
| The source stream's retained base | It is obsolete at that stream's next checkpoint, and a shard has none. |
| A copy below `bases/` for each node | 48 nodes that pull one 40 GB model would store 1.9 TB. |
| **A claim on the encoded payload** | No further bytes for a shard, and one compressed copy of a restore. Deltas decode their base's blocks from it. |

A push's base is safe to remove because "obsolete" never becomes false again. A pulled base has no log to say so. Instead each process draws its own
number for each copy, so a released claim is never confirmed again, and the existing queries decide the release. The claim is requested while the pull is
under way, when `rm` cannot delete the file. The node's copy is not a hard link, because jobs overwrite the checkpoint that they resume from.

## Passes

Each deadline is a target for the node's uplink bytes up to that time, with the pulls that go first and a margin of 5%. A missing minute of uplink costs
100 minutes of wait. A second search without the targets gives their cost. A deadline for which all visible passes carry less than half gets no target.

| Change, by itself | Hours for 40 GB |
|---|---|
| Neither (computed from the mean uplink) | 22 |
| Ratio 1.45 | 14.5 to 15.9 |
| And a deadline of 12 hours | 10.8 to 11.8 |

With an impossible deadline of 7 hours, the plan carried 13.4 of the 27.6 GB in time, and warned.

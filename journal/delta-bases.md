# Bases of deltas

## Problem

A delta is a copy of its file only together with its base. The user has deleted the source, the node may evict the delta, and users may delete
visible files.

## Retained bases (at first called pins)

| Option | Verdict |
|---|---|
| Use the visible file, and refuse to delete it | Users delete below `objects/` by hand. |
| A hard link | It takes no space, but an edit or a bad sector hits both, and S3 has none. |
| **A second object, written in the same pass** | It doubles the store's writes for checkpoints. Visible then implies pinned, with no further message. |

Releasing pins by a list from the node is unsafe: after a wipe the list is empty, while a silent station holds deltas. Instead each manifest states
the oldest base that a later push may use, and that takes effect when the push gets its sequence number. That was not enough: a delta that returned
from a decommissioned station found its pin released and its visible base pruned. So pins are now retained where a new process continues a stream
without a predecessor, or past a silent ground node.

## Resupply

Sending the file again without a base fails if the node has evicted the delta. So the base is sent, as an ordinary transfer in a reserved stream whose
object key is the pin's. Custody, repair, order and status needed no change. The same works for pulls, whose content must not change once it is announced.

## Faults found

- A pull's supply waited for storage that the waiting deltas held, in 3 of 1,501 seeds. It now uses the delta's reservation for its pin.
- A truncated pin counted as missing, but still occupied its key, so its replacement was retried forever.
- An unreadable block of a pin was retried forever. The visible file now serves that range. The pin is not removed, because it may be the last copy.

## Confirmation and collection

The rules above failed in both directions. 13 of 46 failing seeds were one loss: a rolled-back disk revived a base that the archive had released, the user
had pruned its file, and a wipe then took the last copy. And pins leaked: 40 of 40 after a backlog, because all 40 manifests were written before any was
visible; two for each restart beside a silent station; two after `prune --keep 0`. The releases were also events in memory, so a restart dropped them.

| Option | Verdict |
|---|---|
| The log alone, with manifests that promise more: drop each pending copy when the next is submitted | A node with one push always pending would never get a newer base. Nor can any manifest answer a later `prune`. |
| A record for each grant and release of a base | Safe, but the records then need their own collection. |
| Remove a stream's newest base when its node says that it has no copy | The model's counterexample (`collect_only_obsolete`): a paused gateway removes what another has meanwhile confirmed to a rolled-back node. |
| **The log says what is obsolete, and holders say what is unused** | "Not the newest checkpoint, or deleted" never becomes false again, so gateways that confirm only the rest need no agreement. The collector stores nothing. |

The objection to a list from the node was the wipe. So the node's reply also says who pushed the base. If its running process did, no lost disk can have
used it, and a silent station delays nothing. Otherwise the ground nodes are asked too. A decommissioned one is still awaited if the node's disk does not know the
base's push, which keeps the returning station's delta decodable and costs one base for each stream and disk loss. A rollback that keeps the base's push looks
like a restart, so there the decommission counts. The manifests' bound still releases bases, for passes without an uplink and for nodes of release 23e9e9e.

The first Spin model had 10.8 million states and took 36 s. With one restore, and no base role for the last checkpoint, it has 144,000, and all ten guards still
have counterexamples.

Costs: a checkpoint pushed between a restart and the first contact has ratio 1.5 instead of 1.8 in pretraining, and far less than its delta in fine-tuning. So
does the one after the deletion of a stream's newest file. Users who move each file out of `objects/` would pay that every time, so an unrecorded deletion counts
only after a day.

## A resend without storage

The resend was a new compressed payload, which a node full of waiting deltas refused for ever. An exemption from `storage_bytes` would fail on a disk that is
really full. The payload is now the copy itself, hashed as it is read. It is uncompressed, so a resend takes 1.45 times the link time for bf16 weights. That was
preferred to a second, compressed path, because a resend needs two lost copies, and the rarely used path would be the one that matters.

The same resend recovers a checkpoint that a restored store lacks. The gateway writes it back to its own path rather than to `recovered/`: its sequence number is
still its own, the node needs no new message, and a file that returns to its path was already noticed. At first the node kept a superseded copy only
if it had been told that the file was missing. That message can be lost while the next checkpoint's notice arrives. So the copy now stays, as free space, until a gateway's query
says that the stream is complete.

## Unreadable copies

Only `EIO` fell back to the visible file, so a 403 was retried for ever. Any error now makes a copy unreadable, if it repeats and the store still answers a
listing. Without the listing, expired credentials would cause a resend. An unreadable base is replaced only once the whole resent payload is on the gateway.

## Pulls

A delta pull copied its base and reserved both. With the visible base that was three files, in a share that one large push had halved for good. A hard link takes
no storage until the user deletes the visible file, and then counts. Wrong guess: that the link ends the need to fetch a base again. An overwrite changes both
names, and an earlier, larger pull of the stream can need the link's storage, which would be a new deadlock. The pushes' share now follows their peak of the last day
or two.

## A base that does not pay

On full state in pretraining, only the bf16 weights gain from a delta: the ratio is 1.485 instead of 1.452. For that 2.3% of the payload, the node wrote
1.68 times the file instead of 0.70 and took 0.55 more CPU s/GB, and the archive retained and read a base.

| Option | Verdict |
|---|---|
| The node keeps only the tensors that gain | It keeps the 2.3%, but the node could not send the base again. A retained base may share its blocks with the visible file, so one bad sector would then lose a delta. |
| Samples of each block, to predict the gain without a copy | Not built: blocks of unparsed containers have no stable keys. |
| **Measure each delta, and suspend the stream's bases below 3% of the file** | Chosen. A trial every 32 checkpoints costs two copies. |

3% is 0.4 s/GB at 600 Mbit/s, about the node's time for the copy. The encoder estimates the saving from the type, without encoding twice:

| Saved share of the file | Full state, pretraining | Full state, 1e-5 | Full state, frozen | Weights, pretraining | fp32 converted from bf16, frozen |
|---|---|---|---|---|---|
| Estimated; true | 0.016; 0.015 | 0.047; 0.047 | 0.348; 0.348 | 0.109; 0.107 | 0.80; 0.30 |

The last error keeps a base, which is the safe side. A stream that keeps its base reads only the tensors that gain. A suspended stream also loses the
write-back of its newest checkpoint after a store restore, like any file that is not a checkpoint.

Wrong guess: that the manifest's `oldest_base_sequence` could release the last base at once. A restarted node may have that base confirmed while the manifest is
still pending, and use it again. So a delta that cannot itself be a base only makes the old base obsolete, and the node still has to release it.

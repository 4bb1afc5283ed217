# One log, receipts and epochs

It replaces the design in archive-identity.md.

## Problem

At 23e9e9e a gateway created identities by vote and healed a damaged store while it published. Its three logs each treated damage
differently. Of 46 failures in 150,000 seeds, 18 had a store fault, with seven different causes, so fixing seeds did not converge.
On real processes, an outage of one gateway's S3 access was reported as a rollback, because a node's outcomes were compared with a
catalog that a second reader had filled ahead of the publisher. A damaged commit was rewritten with none of its nine decisions.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Who creates an identity | A vote of the nodes in contact: wiped witnesses answer too, so no timeout makes it safe. | `obt archive format`. It costs one set-up step, which the first `keygen` does for a relative path. |
| Evidence of a rollback | A counter that gateways raise after writing: it lags the records, and its pending raise was only in memory. | Receipts of the records themselves, stored in the commit that frees the file. They need no write to the store. |
| Which receipts a node keeps | The highest of each log. `restore.pml` refutes it: a new gateway process appends past the lost index, and its receipt erases the evidence. | The highest from each gateway process, until a gateway has verified them together. |
| A gateway's catalog in a new epoch | Rebuilding it from the store: that forgets files that only this gateway knows, and invalidates event cursors. | The log wins where both have an outcome; the gateway logs the others again. |
| Tickets of an earlier epoch | The node drops them: a satellite on 23e9e9e cannot, and a new field in `Ticket` breaks signatures at an old station. | The epoch is the upper bits of the number, so old and new tickets never collide. Pending tickets are issued again, a stream at a time. A ticket's receipt is a message beside it. |
| A keyed ground request that a restore has undone | An id that is only the key's hash: ids order the listings by time. | The id's nonce holds 48 bits of the hash, and the node refuses a second request with them. |
| A node's report | One new message with everything: 100,000 outcomes do not fit, and an old satellite cannot send it. | The paged event feed that 23e9e9e has. Its last page reopens the log. |
| A damaged commit | Exposing the intent's objects again: a deleted file looks like one that never appeared. | Rebuild it only if each stream's last object is intact, which proves the earlier ones. Otherwise stop. |
| The end of a stop | Only `accept`: a record that is copied back would then cost a contact with every node. | The stop lasts while a receipt fails. Failed receipts are stored, and sent to the other gateways. |

## What the model found

The first version let a gateway confirm receipts of an earlier epoch, which match trivially. The node dropped the lower one, a second
restore undid the epoch, and the loss was never noticed. The code had the same fault. The model has 1.1 million states.

## Wrong guesses

- Verifying the previous record before an append seemed enough. A restore between the two leaves a gap below an intact newest record.
  A superseded receipt is therefore verified once more, beside the next request or in the next probe, which adds no round trip.
- A deletion record seemed to need no checksum, since it is rewritten when it is finished. The contract suite showed that another record
  with its index then hides a rollback. Its checksum covers its first field.
- Receipts in final notices seemed enough for pulls. On real processes, a pull finished in orbit before any notice, and the restore went unnoticed.
- The node's report seemed enough to order its chains again. With a restore and an orbital wipe forced into each of 300 histories, 8 let a
  file overtake although a gateway had the lost links on its disk. A gateway now logs those again too.
- The detectors of lost orbital disks were expected to go. Receipts describe the store, not an inbox, so they stay.

## Left open

No receipt covers a batch between its intent and its commit. The simulator restored a directory at that point, and the commit then
named a file that the store lacked. A gateway now rereads the intent before the commit. On S3 it does not, because that would add a round trip
to each batch, and a bucket is not restored atomically. The manual says to stop the gateways for a restore.

## The cost of receipts

Each final notice carries a receipt. In `scenarios/small_files` (10,004 files, simulated) feedback rose from 8.2% to 11.2% of the uplink,
with the same downlink efficiency. The cost is for each file, so a checkpoint does not notice it. One receipt for each batch of notices would
save most of it, but a notice that arrives without its receipt could not be acted on. We kept the simpler form.

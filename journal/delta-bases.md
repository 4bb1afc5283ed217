# Bases of deltas

## Problem

A delta is a copy of its file only together with its base. The user has deleted the source, the node may evict the delta, and users may delete
visible files.

## Pins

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

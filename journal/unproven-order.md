# An unproven order selects no file

**Problem.** An old orbital disk that returns with its clock behind looks like a new disk. Its file is published last, with `"order_proven": false`. `latest` and `prune` ignored that flag, so
`prune --keep 1` deleted the newest checkpoint and kept the old one. A model found this by reading, and a system test repeated it.

| Option | Result |
|---|---|
| Send every such file to `recovered/` | Rejected: a wipe that is followed by a restart before any contact is the common cause, and its files are the newest. |
| Compare the creation times of the ids | Rejected: the wrong clock is what causes the case. |
| Such a file does not count toward `--keep`, and `latest` fails while it competes with another | Chosen. |

**Details.** A later file of proven order follows both disks, so it ends the ambiguity, and `prune` then deletes the unproven file like any other. Files of one chain have a proven order among themselves, so a
stream that has only those still has a `latest`. A recovered file competes too: when an old disk returns for one pass, its file is the stream's only visible one, and the newer file is `recovered`.

**Cost.** Until the next push of the stream, `prune` keeps one more file for each unproven one, and a job must name the file that it restores.

**Not covered.** A recovered file does not make `latest` fail behind a file of proven order. It is usually older, and would block `latest` until someone deleted it.

**Tests.** `UnprovenOrderTest`, and each history of `test_chain_order.py`, which ends with `prune --keep 1`.

**The flag must outlive its record.** A tester who had not written the change found two histories in which `prune --keep 1` still deleted the newer file.
In one, the store lost the unproven file, and its satellite supplied it again: that decision bypasses the stream's order, and had no flag. It now takes the flag
from the chain's verdict. In the other, the store and the gateway lost the record, and the satellite reported the outcome, but no final notice had told it the flag. The notice now has it.
A satellite of 0.4.0 ignores that field, so a restatement also takes the flag from the chain's verdict. `test_order_stays_unproven_*` failed on both before the fix.

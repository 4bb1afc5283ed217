# A standby's orders are numbered

**Problem.** The keeper inferred what a standby had from its 32 pulls with the highest ids, and derived each idempotency key from the checkpoint. Returning to a checkpoint needed
proof that an earlier restore of it was superseded. Testers broke that inference in five ways: a clock step, a long rollback, a restore that the keeper had itself abandoned, a rule
that was set again, and a gateway's restart.

**Decision.** The key of an order has only the inbox stream, the rule's generation, the archive's epoch and a number. The last order is found by doubling and bisection over the
keys, so neither a clock nor a window is involved, and two gateways add the next one once. One rule remains: order the newest checkpoint unless the last order names it and is
neither refused nor lost with a disk. The keeper never abandons its last order for being slow, so an abandoned last order is a user's, and needs no mark.

| Option | Why not |
|---|---|
| A state record in the store | Backups and the mirror would have to copy it, and it would not be atomic with the pull log. |
| The visible file with the highest inbox sequence | A new disk repeats sequence numbers, and it says nothing about abandoned orders. |
| Keys without the epoch | A restored archive reuses numbers, and the standby refuses a key that it has seen. |
| Never replace a pending order | A standby would spend each pass on the checkpoint that followed its previous pass. |
| Replace an order once its encoding ends | With an encoder slower than the job, no pass would find an encoded restore. The old order therefore stays until the new one is encoded. |

**After a restore of the archive** the gateway cannot know what the standby has: finished pulls are not reported again. It waits for the source's report. A source that is
decommissioned or wiped reports nothing, so an order for a stream without a push in the current epoch sets the highest bit of `kept_file_count`. The standby then deletes only
checkpoints with lower sequence numbers. A new field of the manifest would not have protected satellites of 0.5.0, which read the bit as a very large count.

**Costs.** One listing of `log_nodes/` in each review, which is once a second on a gateway with standbys. An order whose progress a restarted gateway does not know is delivered even
if it had not begun, and keeps its file in the archive until then. A refused order leaves a gap in the numbers, and after a restart a gap can repeat one restore, which the
standby copies from its inbox. So can a restore of the archive.

**Open.** If the source never reports, the backup's newest checkpoint becomes the inbox's `latest`, although the newer file stays beside it.

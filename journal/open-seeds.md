# Sweeps of simulator seeds

The target for 0.4.0 is no failure in 300,000 fresh seeds, a fifth of them with checkpoints, and none in 100 seeds for each pair of fault kinds.
**It has not been shown.** One traced kind is open. Seeds 66013721 and 66015380 are open too: [a push is `recovered` although its node has not lost it](bugs/push-of-current-disk-is-recovered.md).
The machine had too little CPU time for a large sweep of the final code.

| Code | Seeds | Runs | Failures |
|---|---|---|---|
| Before 0.3.0 | From 2,000,000 and 1,002,000,000 | 1,000,000 | 235 |
| The same | `--fault-pairs` | 773,760 | 46 |
| b2af296, near 0.3.0 | From 7,000,000 and 1,007,000,000 | 971,875 | 173 |
| abb133d | From 62,000,000 | 148,000 | 65 |
| cdbd606 | From 1,063,000,000, with checkpoints | 10,000 | 5 |
| cdbd606 | `--fault-pairs`, 20 seeds from 63,000,000 | 15,600 | 5, all bypasses |
| A development build | From 64,000,000 | 2,500 | 3 |
| cbbd666 | From 65,000,000 | 1,000 | 0 |
| cbbd666 with the remaining fixes below | From 66,000,000 | 17,700 | 2 |

The 47,000 runs after abb133d showed five new kinds of failure, of which at least one was a fault of the product. So expect about one failure in 8,000 fresh seeds, of a kind
that is not listed here.

## Causes, since abb133d

| First violation | Cause |
|---|---|
| A bypass of a station without a fault | The most frequent kind. [It was bypassed while the archive took no data](bugs/bypass-during-archive-stall.md). |
| The store has no shard payload | [A shard was collected after the loss of its ticket](bugs/shard-collected-after-loss-of-ticket.md). **Open** [during an unnoticed restore](bugs/shard-collected-during-unnoticed-restore.md): 1 of the 148,000 seeds. |
| A deleted file exists | [The deletion was forgotten with its record](bugs/deletion-forgotten-with-its-record.md). |
| A gateway still lists an abandoned push | [It took expired records for the end of the log](bugs/reader-stops-at-expired-records.md). |
| A station resends acknowledged ranges | [It served old demands after a pause](bugs/paused-station-serves-old-demands.md). |
| A repair without a loss | [A restart forgot an implied claim](bugs/restart-forgets-implied-claim.md). |
| A false `object_missing` | [The gateway repeated an old report](bugs/gateway-repeats-object-missing.md). |
| Eight others, among them every misorder and the only wrong digest | [Errors of the checker](bugs/checker-fails-correct-runs.md) |

The failures of b2af296 were not all traced, and later code gives their seeds other timing. Four signals without a durable copy, on an unfinished build before abb133d,
were not traced either. That kind has not recurred in the sweeps above. [seed-causes.md](seed-causes.md) has older causes.

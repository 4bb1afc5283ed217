# Histories that still fail

The target is no failure in 1,000,000 random seeds, and none in 1,000 seeds for each pair of fault kinds. It is missed.

| Sweep | Runs | Failures |
|---|---|---|
| `--seeds 2000000..2799999` | 800,000 | 166 |
| `--seeds 1002000000..1002199999`, with checkpoints | 200,000 | 69 |
| `--seeds 2000000..2001023 --fault-pairs`, of which 992 seeds finished | 773,760 | 46 |

The [checker](strict-checker.md) is stricter than that of 23e9e9e, which failed 46 of 150,000, and the histories have more kinds of
fault. Its first sweep failed 17% of the seeds. Several fixes and one exemption are newer than this sweep, and later code gives a
seed other timing. No run crashed, and none published wrong bytes.

Of 229 minimized failures, 145 need a store that has lost records. Only those with a cause below were read.

| Count | Violation | Cause |
|---|---|---|
| 41 | A file overtakes another | Four that were read need a restore, a wiped gateway and a lost orbital disk. The checker now excuses that if every gateway has lost the order. |
| 27 | A station keeps a push | In one, a restore lost a delta and its base. The gateway keeps the copies, and the simulated operator never abandons a missing file. |
| 19 | A false `gateway_slow` | In one, the link was idle during the comparison. |
| 19 | A spilled chunk stays | |
| 14 | A push is `recovered` although its node lost no disk | Those seen follow expired or restored records. |
| 13 | A gateway counts ranges that a station never stored | One is of a pull, after a rollback of the gateway. |
| 12 | `store_request_failed` outlives its cause | A failed recompression is retried after up to 10 minutes. |
| 11 | An absent file stays `visible` | |
| 9 | A stream waits for an occupied sequence number | Every record and every node has forgotten a file that still exists. The operator must move it. |
| 3 | A file is published twice | One follows expired records. |
| 1 | A gateway released a file that was not durable | It followed a failed sync and a bit flip of a hard-linked payload. Not explained. |
| 112 | Others: mostly stalls and stale reasons, with a few wrong `failed` states and evictions | In one, a missing spilled chunk made the gateway discard its intact neighbours. |

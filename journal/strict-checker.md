# A checker that ties each exemption to a transfer and a fault

## Problem

The checker had 39 exemptions, and most asked only whether some fault had occurred somewhere. Seed 92000510 of 23e9e9e lost a
file and passed. A failing seed could not be kept either, because each change of the generator gave it another history.

## Options

| Question | Tried | Result |
|---|---|---|
| How to keep a failure | A scenario directory | Rejected: its writer rounds rates and losses, and it has no device faults. |
| | One record a line, with exact decimals | Chosen. 32 old seeds replayed with the same event log as 23e9e9e. |
| How to shrink it | Delta debugging of records, then of fields, while the violation's text stays the same without its values | Seed 92000510 went from 60 records to 17, and with its fix reverted that history failed under 30 of 30 seeds. After later changes of timing it failed under none of 2,000, so the test keeps the whole history, which fails under 16 of 20. A few take over a minute, so the minimizer stops at `--timeout`. |
| What excuses a transfer | The product's own log ("the survey was incomplete") | Removed. A wrong product excuses itself. |
| | A replay of the trace and the injected faults (`CopyTracker`) | Chosen. A destroyed copy counts until the evicting node has traced its revocation. It needed one more trace event, for manifests. |
| When a reason must be gone | Its cause's end plus a constant | Wrong for orbital nodes, which hear nothing between passes. |
| | 30 s without any fault, and three passes | Chosen. Passes under 3 s do not count: with 30% loss they gave false alarms. |
| Two gateways inside one store job | Threads or coroutines | Not tried: they cost determinism or a rewrite. |
| | The job runs the scheduler recursively while its own loop is paused | Chosen. It deadlocked on the shard encoder's process-wide lock, so no stall happens below `shards/`. |

## What it found

| Fault | Effect |
|---|---|
| A restore deleted a staged file before its sync, which created it again | An empty file was published. |
| A gateway that started without its store reused the names of spilled chunks | A failed write deleted acknowledged data. |
| A wiped gateway ignored its spilled chunks | A push was `failed` although the store had every byte. |
| An unmounted or unreachable store looked like one without the data | Pulls were `failed`, and bases were resent. |
| A gateway decided before it had read its log | A published push was `failed`. |
| A gap before an abandoned push of a lost disk | `abandon --predecessors` did nothing. |
| An eviction during a read; one sample of a busy link | False `data_corrupted` and `gateway_slow` |
| A lost withdrawal | Wait reasons stayed. |

Each has a history in `tests/programs/lab/histories/`. Those of restores are in [archive-epochs.md](archive-epochs.md).

## Wrong guesses

- Most early failures were the checker's. A journal log and a payload file had the same stem, so a lost block was attributed to the
  wrong transfer. A rollback that waited for a stalled job was recorded with its planned snapshot time.
- The first fix for a wiped gateway's chunks remembered them from start-up. After a restore they no longer existed, and the
  gateway signalled custody of them. It now lists them again.
- A threshold that told an idle gateway link from a congested one stopped a false handover, but also a real one: a very slow link can
  deliver nothing during a sample. It was reverted.

## Cost

A profile of 200 seeds showed no single cause: bzip3 took 15%, the allocator 12%, and copies 10%. Text content is now limited to
140 kB. A random seed takes about 0.18 CPU seconds, a checkpoint seed 0.24 and a directed one 0.16.

## Not covered

The object store is always a directory. S3's replies are imitated, and its multipart uploads are not. No history pulls a published
push, or decommissions an orbital node.

The leak check is tied to nodes and faults, not to transfers. It skips staged objects after a store or disk error, and bases after a
delayed gateway, because a daily and an hourly job delete those. The resend check keeps three time constants: an outage of 1 s, 10 s
to reconnect, and 2 s of stale demands after a pause.

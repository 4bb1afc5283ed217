# When the store is the bottleneck

## Problem

On 120 machines, a store that took 0.8 of the offered load wrote 540 GB and made 72 GB visible ([main-job-time.md](main-job-time.md)). One machine shows the same:

```sh
benchmarks/gateway_costs.py --store s3 --nodes 8 --gigabytes 0.24 --mbps 35 --s3-total-rate 40 \
  --gateway-storage 340MB --orbital-storage 360MB --cores 2 --steps direct
```

The gateway has room for two of eight payloads, and the store's link carries 0.32 Gbit/s, both ways together. Without `--orbital-storage`, every file is also a base.
Each row is one run on a busy machine. The rate includes the start, in which the store idles.

| | Visible Gbit/s | Bytes up; down, for each file byte | Peak MiB; threads | Problems |
|---|---|---|---|---|
| Before | 0.13 | 1.52; 0.98 | 1,257; 109 | `disk_unwritable`, and `store_unavailable` three times |
| **After** | **0.23** | 1.09; 0.19 | 529; 49 | `store_unavailable` once |
| With bases, before | 0.12 | 1.52; 1.16 | 1,284; 129 | As in the first row |
| With bases, first attempt | 0.09 | 2.52; 1.10 | 1,069; 44 | `store_unavailable`, at least twice |
| With bases, after | 0.16 | 1.43; 0.38 | 811; 46 | `store_unavailable` once |

## Causes and changes

| Cause | Change |
|---|---|
| A spilled byte crosses the store's link at least twice more, and takes the capacity that would free the disk. | `SpillGate` pauses pushes that would spill while the store is saturated. The oldest gets the next free space. |
| Partial files were uploaded beside whole ones. | Within a priority, whole payloads go first. |
| Each of 40 jobs read all of its spilled chunks at once, beside 64 spill writes and 64 removals. | 2 reads for each job, 32 writes and 16 removals |
| `WriteWatchdog` waited for spills, so every gateway reported a dead disk and gave up its nodes. | It waits only for the disk. |
| A store that completed only parts counted as silent, because writers bypassed the count of successes. | Parts count. |

Saturated means that the staging queue has been full for a second, or that a job took over a second and ran below 8 MB/s, within the last 5 s. Both end by themselves
when nothing is staged, so a pause cannot deadlock with a local file that waits for the paused one. A condition on the ledger ("a whole file waits") could: a delta may wait for a resent base that must spill.

**The first attempt was worse than nothing.** It paused only on a full queue. All eight files began before the queue had filled, so six began to spill, which is final,
and all eight chose to upload their base separately ([publication-tail.md](publication-tail.md)). A queue of 40 also takes half a minute to fill at 20% overload. Hence the
test of a job's rate, and only one new spill in 5 s. A spilled file's base is copied. The changes were not measured separately beyond that.

## Parts that fail

One MinIO process never fails a part, but a distributed one does under overload. On the [quarter fleet](main-job-time.md#a-quarter-of-the-fleet), each store machine was limited to 180 Mbit/s, and two were paused
for 15 s. The store then took 1.05 Gbit/s, half of the offered load, and answered at least one part in 300 with `SlowDownWrite`, `SlowDownRead` or silence. Each row is one run of 500 s, which has time for about 9 files.

| | Visible, of 12 | Files staged again | GB that the store wrote |
|---|---|---|---|
| Before | **0** | 13 | 54 |
| **A failed part is retried by itself** | **5**, and a sixth at 513 s | 0 | 54 |
| Also fewer uploads while parts are slow (`experiments/adaptive-uploads`) | 5 | 0 | 53 |

**I had looked for the cause in the server**, and read its locking code. It was ours. The client repeats a request only within 10 s of its start, so a slow failure was final. That failed the staging task, which aborted
the upload, and the second failure added a delay of minutes. With 700 parts, few files could succeed; 40 GB have 5,000. Now a step is retried for as long as writing the file again would be delayed, and listed as a problem meanwhile.
Small files thus restart at once as before, and a cause that only a restart removes costs at most twice.

The adaptive limit halved the failed parts, but the store's rate was the same, and a handover in that run cost more. It would also lower the rate on a path whose connections become slow, so it is not in the product.

## Owners that move

In those runs every pause of the store moved satellites, because the gateways noticed its start and its end a second or two apart. Stations then sent whole payloads to the gateway that was last to notice, which reserved their
space. In the third run `gateway_slow` fired on that flood, and gateways received 20 GB more than in the second. Stations also copied their paused files to each other within seconds, and were full for the last passes.

Both handovers now follow the rule for renting or buying: a gateway waits as long as its payloads would take to move, up to 30 s for the store and 60 s for its link. So it loses at most twice what the better choice would.
The store's delay starts again when the first gateway recovers. A gateway with small files hands over at once, as before. Ownership that stays with each file would avoid the wait, but stations would have to agree on it.

## Not solved

- A spilled file is read about twice: a block's twin costs a whole chunk of up to 2 MiB.
- The wait before `gateway_slow` ends only with a probe, so it can take two minutes. Two brief congestions with an idle link between them count as one long one.
- A part that the server holds costs up to a minute, and its file waits for it. A second request for the last parts was not tried.
- The run has one gateway and one pass. Several gateways, and partial files that wait for their next pass, were not measured. Those still cause spills whenever the store has time for them.

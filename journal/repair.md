# When to stop waiting for a silent custodian

## Problem

A station that the ground no longer hears may be destroyed or only cut off. Two targets pull in opposite
directions: with the busiest station destroyed, p99 latency must stay within 1.25 times the ideal; with a station
cut off, at most 0.5% of the bytes may cross twice.

## Options

| Option | Destroyed station | Station cut off for a pass |
|---|---|---|
| A short fixed timeout | Good | The whole pass is sent again |
| A long fixed timeout | Each affected stream blocks for that long | Good |
| The station announces that it is cut off | Good | Good until it is then destroyed, which needs a timeout anyway |
| 2 s plus ten times the resend time | About 3 s, since a forwarding station holds only 0.1 s of data alone | 52 s for a 5 s pass, 80 minutes for an 8-minute pass |

The last was built first, by this arithmetic. It has no constant that depends on the scale of a scenario, and it bounds
the link time that a wrong guess wastes to a tenth of the time waited.

The orbital node decides, because it alone knows who acknowledged what. It takes the silence from the gateway's
audit reply, which also brings the gateway's own claim, so what the station had forwarded is never resent.

## Where that was wrong

`stale_plan` passed, with its 22 s partition. With all its times and sizes multiplied by four, 16 to 22 MB of
548 MB were repaired for nothing (three seeds, simulated): a node that had given the station only a few seconds of
data gave up on it.

The node has better evidence than the volume. If it heard the station after the gateway had lost it, the station
was partitioned and not destroyed. That case now waits 30 s plus ten times the resend time, and the other case only
2 s plus five times.

| Scale of `stale_plan` | Duplicate MB, seeds 11 to 13 | Repair MB | Of |
|---|---|---|---|
| 1 | 0.2, 0.5, 0.3 | 0 | 137 MB |
| 2 | 0.6, 0.4, 0.3 | 0 | 274 MB |
| 4 | 0.7, 0.5, 0.5 | 0 | 548 MB |

The constants were chosen with these runs in view. A longer partition is still taken for a loss.

## Ranges in doubt at a partitioned station

The remaining duplicates are about one round trip of data for each cutoff, resent when another link is idle. On the
3 to 7 s passes of `stale_plan` that is 0.0015 to 0.0073 of the bytes, depending on the seed, against a target of
0.005; five real runs gave 0.004 to 0.007. With passes three times as long (`stale_plan_long_passes`, added after seeing this), three
real runs gave 0.001 to 0.002.

Leaving those ranges for a later pass whenever the plan has two more (`experiments/deferred-doubt`) gave 0.7, 0.4 and
0.3 MB against 1.0, 0.2 and 0.4 MB. That gain is within the noise, it delays a file by a pass to save idle link time,
and it trusts a plan that is known to be stale, so it was dropped.

Treating bundles that were sent after the peer fell silent as lost was also wrong: when only the uplink had ended,
64 KiB crossed twice. They are now in doubt, like blind ones.

## Making a wrong guess visible

A repair was counted only on the orbital node, which nobody scrapes, and the lab's checker excused it by any outage of
the custodian at any earlier time. Nodes now report repaired bytes to their gateway, an alert watches the sum, and the
checker requires an outage within 10 s of the revocation.

## Known cost

A station that is partitioned and then destroyed, with a whole pass on its disk, delays those files by ten times
the pass.

## The timeout follows the pass

A 10 s gateway restart with a 10 MB station sent 110 MB for a 60 MB file. The guess was that the 2 s timeout was too short, but
with one gateway nothing was sent twice. With two, no timeout was involved: the station switched gateways, stopped claiming
what only the first one held, and the orbital node asked only the second.

| Change | Bytes sent twice | Visible at |
|---|---|---|
| Before | 84% | 14.6 s |
| Ranges that a station stops claiming are in doubt at every gateway, so the silent one's timeout applies | 0 | 17.2 s |

Real processes, one run each. The file is later, because it waits for the restart while the link is idle.

The base of 2 s became a quarter of the planned pass, which is 2 minutes at real scale, and the sum is capped there. Without the
cap, a destroyed gateway that alone held 40 GB would have delayed the repair by 90 minutes. The cost is that a destroyed station
delays its last fraction of a second of data by 2 minutes, unless an operator decommissions it.

The longer timeout for a partitioned station was later replaced: see [sick-machines.md](sick-machines.md).

## A small repair does not wait

`benchmarks/fault_latency.py` showed what that cost means: a killed or paused station added 5.2 and 5.7 s to p99 with passes of 24 s, and would add 2 minutes with real ones.
Each satellite waited a quarter of a pass for 82 kB, which its other link could send in 65 ms. Gateways added at most 0.43 s, because stations hold their data.

The quarter of a pass exists to save link time, so it now applies only where there is some to save. A repair of at most 1 s and 1% of the pass starts after 1.25 s of silence.
Those two stations then added 1.4 to 1.6 s. One that stops for 4.5 s in every 5 still adds 3.2 to 3.4 s, which was not traced. The timeout is above the 1 s that the checker requires of an outage. A station that restarts more slowly now costs up to that much link time.

# Rate control

**Problem.** The planned rate may be wrong by any factor and changes with elevation, while 3 to 30% of packets
are lost at any rate. Sending too fast wastes almost no capacity, because the link stays full. Sending too
slowly wastes all of the difference. TCP on the ground was rejected before any code: it is a second transport
and security scheme to build and simulate, and its usual default takes loss for congestion.

Figures are from `link_sweep`: the link layer alone, in virtual time. The table is from commit 99c184d, one
seed, 1,200/20 Mbit/s, 20 s. Its first two columns are patches in `experiments/link-ablations/`.

| Case | Planned rate only | Delay control | With queue prediction (chosen) |
|---|---|---|---|
| Accurate plan | 0.967 | 0.960 | 0.967 |
| Link 2 times faster | 0.483 | 0.963 | 0.964 |
| Link 10 times faster | 0.097 | 0.946 | 0.953 |
| Link 2 times slower (queue drops for each packet carried) | 0.957 (0.995) | 0.958 (0.008) | 0.967 (0.008) |
| No plan | 0.016 | 0.922 | 0.931 |
| Unplanned elevation steps | 0.764 | 0.939 | 0.951 |
| Delay steps from 20 to 40 ms | 0.967 | 0.955 | 0.963 |
| Processes stall for up to 30 ms | 0.883 | 0.939 | 0.955 |

Capacity is bytes *sent* over the time in which they arrived, so random loss does not enter it. A sample is a
round trip old; without a prediction of the present queue the rate oscillated between 1,090 and 1,380 Mbit/s.

## Later changes, each by itself

| Change | Case | Before | After |
|---|---|---|---|
| The standing queue grows with the sender's own lateness | Stalls of up to 30 ms, mean of 3 seeds | 0.900 | 0.955 |
| Planned steps scale the capacity and discard older samples; a step requests reports | Five planned steps in 6 s at 24/0.4 Mbit/s, mean of 6 | 0.886 | 0.955 |
| A planned decrease is followed only if the plan has been right | The same steps, 0.4 s late | 0.855 | 0.908 |

## What failed

- **A wrong base delay hides a queue.** A session that starts behind a full queue sees no delay, takes the
  overflow for random loss, and raises its rate. A randomized restart test found this three times, as a control
  message that took over 1.5 s. A space link now pauses when loss rises without visible delay, and measures
  again. Over 20 seeds of that test on both layers (200 rounds each), one round still exceeded 1.5 s.
- **Inferring a longer path from a constant delay** works on a space link, which has one flow. On the ground
  another flow can hold the queue constant, and two flows on 100 Mbit/s got 61 and 36. Ground flows now pause
  together at each whole second of wall time, and use the lowest delay of the last two seconds.
- **Replacing each delay by the lower of two samples** was meant to filter stalls, but it distorts the capacity
  when reports are lost. Skipping one surprising sample keeps the others exact. Not skipping on slow report
  intervals lowered the 30 ms stall case at 24/0.4 Mbit/s from 0.938 to 0.925 (measured together with a larger
  first probe, which gained nothing clear).
- **A median-like capacity filter** (`median-filter.patch`) gained nothing under stalls: 0.950 and 0.949.

## Kernel receive timestamps

On a loaded machine, real runs showed delays of up to 109 ms on a link whose queue holds 50 ms, and the rate
fell to 530 of 1,200 Mbit/s. Space links now subtract up to 100 ms of time in the receiver's socket buffer. The
gain is not established. In virtual time, where a backlog is read instantly, receiver stalls of up to 90 ms gave
0.965 without it and 0.966 with it. Nine alternating pairs of real runs fell in a period when the machine was
saturated, and their noise (0.53 to 0.94) hid any difference.

## Unplanned increases

After a doubling, the probes of 20, 50 and 110% took three round trips. Now one sample suffices: if the queue is gone
although the bytes sent should have sustained it, the rate rises by 110% at once. Means of 6 seeds, five steps in 6 s:

| Case | Before | 60% at once | 110% at once (chosen) |
|---|---|---|---|
| Unplanned, 80/4 Mbit/s | 0.914 | 0.936 | 0.941 |
| 0.4 s later than planned, 80/4 Mbit/s | 0.913 | 0.937 | 0.941 |
| Unplanned, 24/0.4 Mbit/s | 0.876 | 0.892 | 0.901 |

Larger probes whenever the queue is absent also follow the controller's own undershoots: late steps at 24/0.4 Mbit/s fell
from 0.887 to 0.872. A queue of 13 to 20 ms, a first probe of 50%, and ignoring loss shortly after a visible overflow gained
nothing consistent. Ignoring planned decreases cost 0.014 when the plan was right.

## Restoring the queue after a stall

The standing queue grew to 24 ms and two packets, but the pacer made up only 15 ms after a stall. The controller had to
refill the rest, which is slow where reports are rare. The burst may now be as long as the target queue. Means of 6 seeds:

| Stalls of up to | 24/0.4 Mbit/s | 80/4 Mbit/s |
|---|---|---|
| 30 ms | 0.941 to 0.955 | 0.951 to 0.956 |
| 60 ms | 0.889 to 0.906 | 0.900 to 0.907 |

At 1,200 Mbit/s the limit of 3 MiB binds, and the gain is 0.002. The uplink of 0.4 Mbit/s went from 0.943 to 0.937.

## Known weakness

Unplanned doublings each second give about 0.91 at 24/0.4 Mbit/s, where a report comes only every 140 ms.

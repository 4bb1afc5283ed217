# Real modems

**Problem.** Efficiency was 0.967 behind the emulator's queue of 50 ms, but 0.25 to 0.64 behind 2 to 5 ms or a policer. It
was 0.37 to 0.59 with a late uplink of 9.6 kbit/s, 0.71 with jumbo frames and bit errors, and 0 when blind on a path below 1,500
bytes. Figures are in virtual time, from `link_sweep compact 1 modem` unless stated.

## Shallow buffers

A batch of 8 ms does not fit into 2 ms, and such a buffer shows no delay to regulate. Sending too fast wastes nothing, so the
sender only has to stay above the capacity with small batches. Batches are now 0.5 ms until a queue has been seen. A rate
increase that adds loss but no delivery selects the `DeliveryTracker`, which needs no delay signal.

| 300 Mbit/s, both directions full | First version | Final |
|---|---|---|
| 2 ms, accurate plan | 0.963 | 0.963 |
| 2 ms, plan twice too high | 0.002 | 0.963 |
| 10 ms, plan 0.3 of the rate | 0.205 | 0.954 |
| 25 ms, plan twice too high | 0.843 | 0.964 |

The first version collapsed when the orbital node got no reports for long periods. Report intervals are multiples of the batch interval,
so the likely cause is that each report followed a batch into a full queue. Three changes were made together, and not measured apart:
reports wait for the start of the next batch; a second, longer window detects a rate that drifts upward; and the tracker
leaves a plan of which under 60% arrives. Queue drops for each packet carried fell from 1.2 or more to about 0.15 with a plan that is twice too high.

An MTU black hole looks like overflow too. The tracker once started from the delivery rate that it measured, which was then 0.7
of 24 Mbit/s, and took 10 s to recover (0.54). It now starts from the plan, and at most halves in one phase (0.94).

## An uplink of 9.6 kbit/s

At 5% loss a report takes 0.29 bits for each packet: 7 kbit/s at 300 Mbit/s, and 29 at 1,200. Selective repeat cannot work
there, and blind coding for 8% loss gives 0.89. So the sender codes for the measured loss, and the receiver reports a
decoded block as received. The calculated cost is flat, about 2.5%, for margins of 0.6 to 1.5 standard deviations; 1.5 needs the
fewest reports.

With that alone the result was 0.24. A few long reports were lost, which started MTU probes that filled the uplink for 16 s;
and the first probe of 25% overflowed the downlink's queue, whose losses took seconds to report. Packets now take at most 150
ms, and probes are 4%. Passes of 20 s, with the first 3 s blind, then gave 0.931 at 300 Mbit/s and 0.915 at 1,200.
A pass of 80 s gives 0.932 at 1,200 (`link_sweep compact 1 late_slow`). Margins of 1, 2 and 2.5 give 0.769, 0.930 and 0.924 there,
and none helps the short pass.

If the plan says 20 Mbit/s for such an uplink and a pull is waiting, the station fills a deep buffer with minutes of data before
its first report arrives. Nothing prevents that.

## Packet sizes

A blind sender cannot learn the MTU. Packets of 1,280 bytes fit every IPv6 path, and cost 0.005 (0.897 to 0.892); `space_mtu`
restores it. With a bit error rate of 5e-6, jumbo frames give 0.70, and 1,500 bytes 0.910. The sender estimates the loss for each byte from
the two sizes, and picks the best size. Trying jumbo frames again after 10 s gave 0.909, so it waits 30 s.

## No switch at 12 s

Segment size and batch interval now follow only the rate. Fragment size and report interval shrink with the time that is
left. Means of 12 seeds at 80 Mbit/s: a pass of 6 s that is cut off fell from 0.958 to 0.954, and five late rate steps in 6 s from
0.943 to 0.933.

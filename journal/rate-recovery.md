# The rate after a disturbance

**Problem.** The delay of an idle space link grew for 2 s and then cleared. Its rate fell from 62.5 to 0.004 Mbit/s for the
rest of the pass. Five reports can lower the capacity, but raising it took a measurement of 8,000 bytes, in steps of 4%.

`RateRecoveryTest` draws a link and one or more disturbances in either direction: a delay ramp, a delay step, jitter, loss, a lower
rate, or stalls of a process. From 2 to 4 s after they end, 0.9 of the link must be in use, and 0.75 of it must arrive as complete
bundles. At first 23 of 400 seeds failed; 5 of those were slow ground links without `backhaul_mbps`, which the test now sets.

| Cause | Change |
|---|---|
| A low capacity could not be refuted by the little that it let the node send. | The last packet of a train waits for the others, so its delay bounds the capacity from below. If that bound is twice the estimate, the rate returns to what the delay permits, at most the plan or the contact's peak. Below 1 Mbit/s, a padding packet before a report makes such a train every 400 ms. |
| Arrival times wrap every 4.2 s, so a delay that fell by over 2.1 s looked like a queue of 4.2 s. | The change of the round trip selects the wrap, and no queue counts as longer than the round trip. |
| The pause that drains a deep buffer was computed from dropped packets too, and silenced the reports that could end it. | It holds back only data, and ends with the first sample from behind the backlog. |
| Behind a shallow buffer, a fade left probes of 25% every 2 s, which noise hides. | Below 0.35 of the plausible capacity, every second phase triples the rate. After a gain, the next probe covers that capacity. |
| With 99% loss and no delay, probing ran up to 100 Gbit/s. | Over 55% loss at twice the plausible capacity counts as overflow. |
| Behind a shallow buffer, a random loss of 55% outlasted its fade, and kept the rate twice too high. | That estimate starts at 8%, decays with each probe that gains nothing, and is reset by a gain larger than the probe. |
| After a long run of losses, all bundles were repaired at once and none completed for seconds. | The lowest symbol is repeated first. |
| The channel model sized a queue at the old rate after the rate had risen, and so held seconds of data. | It counts the queued bytes in each window. |

The first two changes, with a first version of the fourth, left 28 of 2,000 seeds. They were not measured one by one. With all of them, each of 5,000 seeds
uses 0.9 of the link. Seeds 271 and 1579 still miss the second bound: they complete bundles at 0.749 and 0.706.

## Options not taken

- **Return to the plan on a timer.** An uplink of 9.6 kbit/s that is planned at 20 Mbit/s would get minutes of data each time.
- **Jump only to the train's lower bound.** From 4 kbit/s, that needs several more round trips to reach 1,200 Mbit/s.

## Wrong guess

Contacts that stayed closed for 2 s after a rate drop looked like the echo requirement of the session layer. It was the channel model.

## Cost

Behind a shallow buffer, a plan that is 5 times too high costs 1.3 queue drops for each packet carried. The efficiency is 0.95 to 0.96.
In `link_sweep`, `steady` is unchanged, and `duplex` is within 0.003. At 30% loss and 300 ms, downlinks of 3 to 60 Mbit/s lose up to 0.018 (means of 6 seeds); we did not find which change does that.

## Ranges on a slow contact

A contact whose rate collapses still holds what it read ahead at the old rate. If that would take it over a second, an otherwise idle
contact that delivers twice as fast sends those ranges too. They have no custody signal yet, and the first signal removes them from both queues.
For a pull, the node moves the grant to an idle contact after 2 s below a quarter of the planned rate.

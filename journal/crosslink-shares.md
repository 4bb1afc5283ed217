# Shares on every hop, and several routes to one station

## The problem

With rings of 1 Gbit/s, the mean waits were 9.4, 17.0 and 13.5 minutes, against 6.4, 5.5 and 10.3 for an ideal sender ([crosslink-forwarding.md](crosslink-forwarding.md)).
A fluid model of the same scenarios (`experiments/crosslink-routing-bounds/`) priced each restriction of routing, in minutes:

| Routes | Sun-synchronous | Dawn-dusk | Walker |
|---|---|---|---|
| Any, with the packets' headers | 6.7 | 6.1 | 10.8 |
| Any within 24 hops | 6.7 | 7.0 | 10.8 |
| The widest one to each station | 7.0 | 7.3 | 11.2 |
| The shortest one to each station, as built | 7.4 | 8.1 | 11.4 |
| Measured | 9.4 | 17.0 | 13.5 |

So our suspect, one route for each station, explained only 1.1 of dawn-dusk's 11.5 minutes. But the last row of the model was already beyond one target, so both routing and protocol had to change.

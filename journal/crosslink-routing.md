# ETAs, admission and schedules with crosslinks

## ETAs

The contact graph had only a node's own passes. With rings of 1 Gbit/s, the mean ETA was 41 minutes for a wait of 9, and a node without passes had none.

Relays store nothing, so a route is one hop of the graph, from the node to a station. `format/plan/relayed_contacts` computes those hops: the widest routes for
each interval of the crosslink plan, and at each moment the eight nearest passes, as far as the first hops can carry them. A time-expanded search over all
satellites was not built: it would find store-and-forward routes that the relays do not offer.

No node knows the others' queues. It learns one number for each direction: the share of the planned relayed capacity that it got while it had a backlog.
That also covers failed passes and dead crosslinks. A pass whose grant the node has counts fully, because grants go by age.

The ETA in the reply to each push, against the simulated outcome (`planned_fleet.py --simulate`; `eta_s` and `visible_s` in the report). Each row has 192 pushes;
10% of the passes fail and 30% drift, which no ETA can know. Minutes:

| | Mean ETA | Mean wait | Median error | 90th percentile of the error |
|---|---|---|---|---|
| No crosslinks, sun-synchronous, seed 101 | 41.4 | 44.0 | 1.4 | 38 |
| Rings, the same, with one route for each station in both the relays and the model | 8.4 | 9.4 | 1.7 | 11 |
| Rings and several routes, seed 102: sun-synchronous | 7.1 | 6.9 | 1.4 | 6.4 |
| Dawn-dusk | 6.6 | 6.9 | 1.9 | 6.0 |
| Walker | 11.5 | 12.2 | 3.1 | 14 |

Not measured: pulls that compete for full uplinks. There a node gets all or nothing for hours, so its share, and the ETA, will swing.

Wrong guess: the share was first sampled once for each update. Updates become rare while nothing changes, so after 35 passes behind a dead crosslink the ETA was still
26 s early in a wait of 109 s. It now counts every pass of the interval. A dead crosslink still takes about 20 passes of backlog to disappear from the ETAs.

## Admission

Only a node's own passes count, because there an admitted deadline goes before every other source. So a schedule has three curves: shared, for ETAs; own and
expected, for keeping an admission; own and conservative, for granting one. Admitting on relayed passes would need a reservation at each holder and each hop, made
before the pass and kept across restarts. It was not built. A deadline that only relays can meet is `infeasible`, but is sent in deadline order.

## The planner

| Option for a ring | Outcome |
|---|---|
| One virtual node | Not built. A node's contacts cannot overlap, and a ring of 48 needs several at once. |
| Assign each contact to one source | Not built. It would book a contact for each small push. |
| A fluid queue with mean capacities | Not built. It sees no failed pass, so it would book no second choice. |
| A fluid queue in 16 scenarios, on a grid of 30 s | Chosen |

A search can learn a fixed sample, so every pass fails in equally many scenarios. We first scaled the working scenarios up to keep the mean capacity, by 3%. The search
then booked 218 s for a push that needs 220, and a small case waited 26 minutes instead of 22. Capacity is now only scaled down.

The planner's own prediction, from separate random trials, before that correction. Seed 1, rings of 1 Gbit/s; mean wait / antenna-minutes a day:

| | Sun-synchronous | Dawn-dusk | Walker |
|---|---|---|---|
| No crosslinks | 42.2 / 17,412 | 49.5 / 9,005 | 56.5 / 11,099 |
| Rings, first come | 16.6 / 12,685 | 7.4 / 8,331 | 26.0 / 8,587 |
| Rings | 6.0 / 17,476 | 4.6 / 9,282 | 9.4 / 11,131 |
| `--price 0.1` | 6.5 / 7,849 | 4.7 / 5,437 | 9.7 / 7,148 |
| `--price 0.5` | 8.4 / 4,537 | 5.6 / 3,232 | 11.1 / 4,985 |
| `--price 2` | 12.2 / 3,186 | 7.5 / 2,529 | 14.8 / 3,660 |
| Unlimited antennas | 5.6 | 3.7 | 8.3 |

Slow and intermittent crosslinks form no group, so such a fleet is planned as without them.

# Assigning orbital nodes to gateways

## Problem

Rendezvous hashing gives the busiest of eight gateways about 1.6 times the mean of 48 orbital nodes
([archive-scale.md](archive-scale.md)). A replacement must keep two properties: adding or losing a gateway moves only its own
share, and nodes of different versions agree.

## Options

`experiments/balanced-gateways/compare_assignments.py` computes the means over 50 sets of gateway ids. No fleet was run. In the
skewed load, every eighth node has four times the traffic. An extra move is between two gateways that both stay.

| 48 nodes, 8 gateways | Busiest over mean | The same, skewed | Extra moves on a loss | On an addition | Nodes with another owner than today |
|---|---|---|---|---|---|
| **Rendezvous hashing** | 1.63 | 1.88 | 0 | 0 | 0 |
| Bounded load, factor 1.25 | 1.33 | 1.69 | 0.7 | 1.0 | 2.2 |
| Bounded load, factor 1 | 1.00 | 1.43 | 3.5 | 4.6 | 9.4 |
| Incremental: each configured gateway takes its share from the most loaded earlier ones | 1.00 | 1.51 | 0 | 0 | 24.3 |

With 1,024 nodes, rendezvous hashing gives 1.12, or 1.15 skewed, and the best alternative 1.09 skewed.

## First decision

Rendezvous hashing stays.

- Bounded load breaks both properties. A gateway's share is 6 nodes, so 3.5 extra moves are 58% more.
- The expectation that balance always costs extra moves was wrong: the incremental assignment has none, if a new gateway has
  the highest id and a lost one stays in the configuration. It breaks the second property.
- Any better assignment differs from today's for some node. If its old owner is upgraded before its new one, each names the other.
  Publication stays safe, but only an owner posts that node's orders and mirrors its statuses, so they would wait until the
  upgrade ends. A fleet-wide switch has the same gap while the configuration is distributed.
- Equal node counts remove only half of the imbalance under uneven traffic, and little at the scale that needs many gateways.

## Second decision: bounded loads

The target became 1.15 times the mean, and the wire format changed anyway, so nodes of two versions no longer had to agree.

| Option | Why not |
|---|---|
| Node id modulo the gateway count | Ids such as 100, 200, 300 all land on two of eight gateways. |
| Position in the list modulo the count | Removing one node or adding one gateway moves almost every node. |
| Bounded loads over the gateways that are reachable now | Two gateways with different views can name each other as the owner. |
| **Bounded loads over the configured gateways, then a fixed rotation** | Chosen. |

Each node gets one ranking of all gateways, so forwarding always moves up that ranking. The k-th node of a gateway starts its
other choices k positions further on, which spreads a failed gateway's nodes. A failure moves no other node; only a change of
`cluster.toml` costs the four or so extra moves.

`scenarios/eight_gateways` gives 1.00 times the mean, and 7 nodes against a mean of 6.9 with one gateway down. Skewed traffic
stays at the 1.43 of the table. Balancing it needs measured loads that all ground nodes agree on, which was not built.

## A gateway that runs but cannot publish

Reachability alone kept a node at a gateway with expired credentials or a full disk. A gateway now says in its status that it
cannot publish, and peers rank it last. It is not excluded: when the store is down for all, it still holds second copies.

- Stations had counted on any live gateway to forward what it held. An impaired one may hold it in the store that it cannot
  read, so they now send it again themselves.
- A full local disk shows as no free space or as a commit that takes 3 s. The gateway then stays last for 5 s, because each
  change of owner moves data.

## Third decision: configured weights

Measured loads would need a record in the store that stations cannot read, and would move nodes, and their data, whenever traffic shifts.
An operator knows each node's checkpoint size and interval, so `traffic_weight` in `cluster.toml` states it. Nodes are assigned heaviest first,
and the bound applies to weights. With every eighth node at 4, the bound is 9 against a mean of 8.25, or 1.09. Without weights the ranking
is the earlier one, so mixed versions agree, and skew that nobody configures stays at 1.43.

## Fourth decision: measured weights in the fleet document

Nobody configures thousands of weights, and the busiest gateway caps the archive's rate. The signed fleet document already carries `traffic_weight` to every ground node, so only the measurement was missing.

| Option | Verdict |
|---|---|
| Gateways log measured weights, and pass them to the stations | Not built. It is automatic, but a second versioned document beside the fleet's, and a feedback loop that moves data without an operator. |
| A few overrides of the owner in the fleet document | Not built. It moves fewer nodes, but needs a new field, and a second rule in every ranking. |
| An overloaded gateway declares that it cannot publish for some nodes | Not built. Gateways with different views can then forward in a cycle. |
| Weights from each node's `push_totals` | They count a disk's whole life, so they miss a shift, and understate new nodes. |
| **`obt fleet apply --balance`** | Chosen: no new message, field or rule. It sums the last day's pushes, including pending ones, and scales the weights to a mean of 32. |

These are computed from the ranking for random loads, not measured in a fleet: means of 30 draws, or 5 at 4,096, with the worst in parentheses.

| Nodes x gateways | Load | Busiest over mean, before | After | Nodes that move |
|---|---|---|---|---|
| 128 x 8 | One in eight is 8 times as busy | 1.45 (1.88) | 1.01 (1.03) | 30% |
| 128 x 8 | Log-normal, sigma 1 | 1.49 (2.03) | 1.01 (1.11) | 43% |
| 4,096 x 32 | One in a hundred is 50 times as busy | 1.73 (2.04) | 1.00 (1.01) | 24% |

So many nodes move that the command keeps the weights unless the gain is 5%. A mean weight of 1 would not do: an idle node has the weight 1 too, and idle nodes would fill some gateways' shares.
A failure still moves only the failed gateway's nodes. A station of 0.4.0 gets no document, so the command refuses while one has reported; such a fleet sets `traffic_weight` in every `cluster.toml`.
It needs the fleet key, so it follows traffic only as often as it is run.

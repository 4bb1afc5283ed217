# How far the gateways are partitioned

The goal is that a gateway's cost follows its own satellites. [Log notices](log-notices.md), [data set records](data-set-records.md) and
[packs](catalog-rebuild.md) made store requests independent of the number of gateways, and memory independent of the length of queues. State is only
partly partitioned, and the gateway has more code than before, not less.

| State | Who has it |
|---|---|
| Publisher: cursors, chains, staging | The owner, and a gateway that has had the node's data |
| Outcomes of pushes | Every gateway, from notices. That is intended: 4,096 satellites publish 0.4 checkpoints a second, and any gateway must list them. |
| Pull logs, tickets, outcomes of pulls | **Every gateway**, from notices. At 25 million pulls a day that is 290 a second, and 12 GB of catalog a day, on each. |
| Pending statuses, summaries of satellites, receipts | **Every gateway**, by broadcast; receipts also every station |

## The largest simulation

`simulated_4096` of `benchmarks/generate_scale_scenarios.py` is 4,096 x 256 x 32 with uneven traffic and six faults. It starts and advances, but no run has been completed.

It first needed 41 GB, nearly all of it the simulator's own: 4 MiB of equal filler pages for each disk's reserve (18 GB), and two copies of the cluster's
configuration for each node (18 GB). Without them it takes 5 to 6 GB. A fifth of its time then went to `GroundSurvey`, because the first contact of each satellite
queries all 287 other ground nodes, and each reply evaluates every open survey.

## Ownership by traffic

Shares follow the static `traffic_weight`. If nobody sets it, the busiest of 32 gateways with 128 satellites each has 1.14 times the mean load when one satellite in eight is
four times as busy, and 1.7 times when one in a hundred is 50 times as busy (means of 200 random assignments). Measured weights were not built: a station of 0.4.0 would
keep relaying a moved satellite's reports to the former owner, which issues no tickets, so they must wait until every station has announced them.

## Remaining work

| Files | Work |
|---|---|
| `roles/gateway/pull/pull_source.*`, `ticket_issuer.*`, `log_monitor.*` | Load a node's pull log only on its owner and one standby, and forward ground requests to the owner. Pull logs need snapshots first, or a new owner reads a year of them. |
| `roles/gateway/pull/pull_log_locator.*` | Each empty log lists `pulls/` at start-up. Markers like `log_nodes/` would replace that. |
| `archive/status/fleet_mirror.*`, `source_tracker.cpp`, `api/status_handlers.cpp`, `api/overview.cpp` | Ask the owners for pages and counts when a user asks, and delete the mirror. `events` then follows the owners' feeds while it has a consumer. The same request answers a new gateway's `ls` of the whole fleet. |
| `roles/gateway/pull/shard_collector.*` | It reads every pull from its own ledger and catalog. Owners must report their usage with their log positions. It and `find_unticketed_pull()` are the deletion and the ordering that still read the catalog. |
| `archive/files/file_deletion.cpp` | Packs for the log of deletions. |
| `custody/messaging/gateway_assignment.*`, `roles/common/command_log.*` | Measured weights, as a logged command that gateways pass to stations. |
| `roles/gateway/push/ground_survey.*` | Query only the stations that may hold the satellite's data. |

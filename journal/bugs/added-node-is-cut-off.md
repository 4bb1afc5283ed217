# A node that joined a running fleet stayed silent, or locked another out

Found by the `operator` tester, a model, on 0.3.0; the last row by the `fleet` tester (`stranded_problem_outlasts_transfers`).

| How it showed | Cause | Fix |
|---|---|---|
| A station joined during a key rotation, and the next step locked a satellite out. | `keygen` checked that each node had its own staged key. The station's is staged later. | Nodes report a digest of their `public_keys`, which must be current before the keys are activated. |
| A new or replaced satellite with `transmit = "planned"` never transmitted. | It [could not learn a plan](planned-node-cannot-learn-plan.md). A loaded plan also has no rows for a new id, and nothing said so. | The gateways list `node_not_in_plan` until a plan has the node. |
| A `plain-ltp` satellite that was added by SIGHUP got no contact, with a self-contradictory problem. | A station builds those links, and chooses its number of link threads, at its start. | That station refuses the reload, like other changes of transport. Every refused reload is now the problem `reload_failed`. |
| `transfers_stranded` outlasted the return of its node. | It was evaluated only at the start. | A reload evaluates it too. |

**Cost.** Nodes of 0.3.0 report no digest, so a rotation in a mixed fleet needs `--force`. A node's report grows by 7 bytes.

**Tests.** `tests/system/test_added_nodes.py`.

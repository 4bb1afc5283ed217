# A loaded plan was ignored, or could not be read

Found by the `fleet` tester (`stored_plan_ignored_after_ground_disk_loss`, `plan_show_fails_after_node_removal`) and the `recovery` tester
(`loaded_plan_ignored_after_ground_loses_plan`), models, at the start of the round.

| How it showed | Cause | Fix |
|---|---|---|
| Ground nodes on empty disks used plan.csv, although the store had the plan. | A gateway read the store only if some ground node had a loaded plan. | It reads it whenever the store becomes usable. |
| After the ground had lost every copy, a load succeeded and the orbital node kept its higher version. | Only ground nodes' versions counted. | The version in an orbital node's report counts too: the gateway numbers its own load again, or lists `plan_missing`. |
| `plan show`, `forecast`, `schedule` and `doctor` failed after a node's removal. | The node printed the id as a name, which the client rejected. | The node omits the contacts of removed nodes. |

**Cost.** One listing of `plans/` at each start of a gateway, and after each outage of the store.

**Tests.** `tests/system/test_plan_recovery.py`.

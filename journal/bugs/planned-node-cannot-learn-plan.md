# An orbital node could not learn the plan, or start with it

Found by the `recovery` tester (`planned_node_is_silent_after_disk_loss`) and the `fleet` tester (`overlapping_rows_apply_later_row`,
`stale_plan_file_prevents_start`), models, at the start of the round.

| How it showed | Cause | Fix |
|---|---|---|
| With `transmit = "planned"`, a node on an empty disk never transmitted again. | A station offered the plan only in reply to a status, which the node might not send. | After a second of silence in a planned contact, the station repeats the node's signed part of the plan in its beacons. The node reads them without a session. |
| A short row with a rate of 0 inside a long row silenced the node until the long one ended. | The link had its own merging of rows, in which the later one applied. | It uses `group_passes`, as the scheduler does. |
| No node started if plan.csv named a removed station, although a plan was loaded. | The file was parsed first, and any error was fatal. | A node skips the rows of unknown nodes, and uses none after another error. Without a loaded plan it lists `plan_file_invalid`. |

A beacon that merely says "this contact is planned" was rejected, because one station's key could then make a node transmit at any time. A signature for
each pass was rejected because a plan may have two million.

**Cost.** Beacons to a silent `planned` node grow by up to 400 bytes, within their half of the uplink. An invalid plan.csv is now a listed problem instead of
an exit. Releases up to 0.3.0 ignore the new message.

**Tests.** `tests/system/test_plan_recovery.py`, `tests/transport/link/planned_windows_test.cpp`.

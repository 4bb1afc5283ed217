# Renaming or replacing an orbital node stopped the archive, or published a push twice

Found by the `fleet` tester (`rename_after_pull_stops_archive`, `rename_to_former_name_blocks_stream`, `rename_with_new_gateway_disk_reports_rollback`) and the
`recovery` tester (`rename_publishes_push_twice`), models, at the start of the round. The last three rows showed while their tests were written.

Logs have a node's name, but what they order belongs to its id.

| How it showed | Cause | Fix |
|---|---|---|
| `store_rolled_back` on an intact store, if the node had ever pulled | The position in the pull log was stored by id, and applied to the new name's log. | A pull log stays with the id in its last record, so pending ground requests survive too. The stored position names its log. |
| One push under both names; a stream that waits for a visible predecessor; a false rollback on a new gateway disk | The new name's publication log knew the past only from the node's report. That lacks what the node has not heard, and races with new pushes. | A log is assigned to one id. The gateway logs a departure in the former log, and copies the cursors and chains from it. |
| The renamed node's next pull waited, because `inbox/STREAM/00000001` existed. | The inbox started a second log. | It keeps its log. |
| A pending delta needed its whole base again, or was `base_lost`. | The base was looked for only under the new name. | It is copied from any name that retains it. |
| The node never heard that a file of its former name was deleted or lost. | The notices selected files by name. | They cover the id's former names. |

One log for each id would have needed no move. It was rejected because sequence numbers, backups, the catalog and recovery all go by name. A registry of
names was rejected because existing archives have none: the logs themselves show which id they had.

**Cost.** Intents, commits and snapshots have a new field, which 0.3.0 ignores, so a rename needs upgraded archive nodes. Before a new node's first decision,
the gateway reads each log that it cannot attribute to another node. It lists `pulls/` whenever it polls an empty pull log.

**Tests.** `tests/system/test_renames.py`.

# A restore handled only the current names of satellites

**Found by** a model that tested the operator's tools.

| After a rename, and then | Result in 0.5.0 | Cause | Fix |
|---|---|---|---|
| A restore of only `objects/` | The whole archive stayed `store_rolled_back`, however often it was accepted. | The epoch closed the logs of current names, and those that existed. `objects/OLD` without a log was a new loss each time. | It also closes the log of each directory in `objects/`. |
| The same, with a lost gateway disk | The intact files of the former name were `failed`, and the remedy was `abandon`. | A reported name counted only if its log had had the node, and that log was gone. | If the file exists under the reported name, and the log is empty, the gateway first logs the node's departure there. |
| A restore of a backup | A checkpoint did not return from its satellite's intact base. | Missing files were listed by current names. | They are listed for each log, and selected by node id. The satellite supplies its copy under its new name. |

**Wrong guess.** My first departure record was never written, without an error: `append_batch()` only reads on until its log object has searched for the end.

**Cost.** One listing of `objects/` for each `accept`, and one of `records/` every 2 s while files are missing.

**Tests.** `test_restore_after_rename.py`, on both stores.

# A vanished file stayed the "newest safe checkpoint"

Found by the `status` and `journal` testers, models.

**How it showed.** Beside the alarm, the dashboard, the metric and `obt status ID` showed the file as stored. After a restore of only `objects/`,
nothing named `obt archive accept`.

**Cause.** They read only the catalog.

**Fix.** At a gateway, `obt status ID` asks the store. While the alarm lasts, the dashboard and the metric skip absent files. Its remedy names `obt
archive accept`. A vanished file does not become `failed` by itself, because the gateway would then write back a checkpoint that a user has deleted
deliberately.

**Cost.** One store request for the status of a visible push. During the alarm, up to 33 for each node in a metrics request.

**Test.** `test_vanished_file_is_not_the_newest_safe_checkpoint`.

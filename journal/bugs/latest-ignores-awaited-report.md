# `latest` returned an older checkpoint while its log awaited a report

**Found by** a model that tested the operator's tools.

**How it showed.** After a promotion with a new gateway disk, `get` of a stream or group succeeded with the older checkpoint, while `streams_await_report` was listed.

**Cause.** No selection asked whether the log was closed.

**Fix.** A query of `latest` fails, and a pull of it waits, until the nodes of the selected files have reported or are decommissioned. Logs of former names never reopen, so the current name decides. A group does not await satellites without a member in the selected step: one dead satellite would block every group. A job that has moved since the backup can therefore still get an older step.

**Cost.** After any restore or promotion, each `latest` is selected twice, and reads one more batch of each log concerned. The error takes 5 s, in which a satellite in contact reports.

**Test.** `test_latest_awaits_the_report_of_its_node_after_a_restore`.

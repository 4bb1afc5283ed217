# A restarted gateway waited for a report that it had received

Found by the `outcomes` tester, a model (`restart_forgets_recovered_gateway`). After a restore, a satellite published nothing while the second gateway was down.

**Cause.** The [reports of other gateways](log-reopens-without-silent-gateway.md) were only in memory.

**Fix.** They are a node record.

**Test.** `test_restart_keeps_the_report_of_a_gateway_that_has_stopped`.

# A test of an outage raced its second gateway

**Found by** a run of CI beside other load.

**How it showed.** `test_status_says_that_it_omits_waiting_pulls_while_the_store_is_unavailable` got no `warning`.

**Cause.** It waited until one gateway had noticed the outage. Each probes the store once a second, and the other still listed all 40 pulls from its cache,
which is a true and complete answer. Twelve plain repetitions passed, because gateways that start together probe together. With shifted starts, 5 of 16
runs failed, each with 40 listed pulls and only one gateway's problem.

**Fix.** The test waits for both gateways, with the same assertions. It then passed 16 of 16 shifted runs.

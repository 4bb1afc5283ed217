# A gateway blamed a satellite for a log that a destroyed gateway kept closed

**How it showed.** Seed 2000001400. The store lost records, a satellite lost its disk, and then a gateway was destroyed. The other gateway listed `streams_await_report`
after every pass, and advised waiting for the satellite's next contact or decommissioning it. The satellite had already had three passes.

**Cause.** A gateway queries a satellite's outcomes only after the survey has linked its running chain. A push's reason allowed for that, and the problem did not.

**Fix.** While only the survey blocks the log, the gateway lists `streams_await_node` alone, which names the silent node.

**Test.** `closed_log_awaits_survey_of_destroyed_gateway.history`.

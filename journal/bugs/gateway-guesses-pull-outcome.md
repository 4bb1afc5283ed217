# A gateway guessed when a pull had ended, and why it was refused

Found by the `record` and `status` testers (models), on real processes.

**How it showed.** A pull that became visible in time, at the end of a pass, was `late` on the gateway. For a pull that the node had refused, the
gateway listed possible reasons, all false for a mistyped restore.

**Cause.** The node's final request had only the state. The gateway used the time at which it learned of it.

**Fix.** The final request carries the reason of a refusal and, if the pull has a deadline, the time of its end.

**Cost.** Three more manifest fields, which 0.3.0 passes on unread. Without a deadline, the gateway's `final_time` remains the time at which it
learned the outcome: sending it for every pull exceeded the downlink's budget of 0.5% for pulls.

**Test.** `SimulatedDeadlineTest`: `GatewayJudgesAPullByTheTimeOfItsPublication` and `GatewayShowsTheNodesReasonForARefusedPull`.

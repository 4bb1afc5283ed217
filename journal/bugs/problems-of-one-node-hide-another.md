# Many problems of one node hid the alert of another

Found by the `operator` tester, a model, whose script was lost. The model that fixed it derived the steps from the code.

**How it showed.** After 50 refusals of one node, another node's refusal had no `obt_problem` metric. The same held for every kind, such as
`deadline_at_risk` and `blocked_stream`.

**Cause.** The metrics came from the first 50 examples of each kind.

**Fix.** Each node keeps one example.

**Cost.** One more index entry for each pending transfer that is at risk or has one copy.

**Test.** `SimulatedStatusTest.ManyProblemsOfOneNodeHideNoneOfAnother`.

# `--if-infeasible refuse` accepted a push that it marked as infeasible

Found by the `custody` tester (`infeasible_deadline_not_refused`), a model, at the start of the round.

**Cause.** The status counted a failed predecessor, and admission did not.

**Fix.** Both ask `StatusPublisher::is_behind_failure`, for pushes and pulls. It has no cost.

**Test.** `test_deadline_behind_a_failed_push_is_refused` in `tests/system/test_full_disks.py`.

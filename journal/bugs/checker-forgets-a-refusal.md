# The checker took a refused pull for a pending one

Found by a sweep of simulator seeds (77076383 on 4751058), and traced by a model from the event log.

**How it showed.** `stream_order` reported pulls that had appeared before an earlier one, at a time before any disk was lost.

**Cause.** The node had refused the earlier pull for its deadline, after it had queued it. Later rollbacks and a restore removed that outcome everywhere. The checker
knew refusals only from the reply and from the statuses at the end of the run.

**Fix.** It also takes them from the orbital node's events, for a pull with a deadline and `if_infeasible=refuse` that no node lists at the end. It reads events once a
second, so it still misses a refusal that is lost sooner.

**Tests.** The history `refusal_forgotten_after_later_pull`, which failed 20 of 20 timings. `OvertakenPullTest.ForgottenRefusalNeedsAnEventAndARefusableDeadline` shows
that the violation remains without the event, with another policy, or while the pull is listed.

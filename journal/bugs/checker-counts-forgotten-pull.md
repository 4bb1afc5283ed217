# The checker took a forgotten pull for a pending one

Found by a sweep of simulator seeds (76012405 and 1076009409). A model minimized and traced them. Both minimized histories also fail on fc468c4.

**How it showed.** `stream_order` reported a pull that became visible before an earlier one, which never appeared.

**Cause.** Both cases are the limit `forgotten_fact`: no node and no record knew the earlier pull any more.

| Seed | History | Error of the checker |
|---|---|---|
| 76012405 | A restore, rollbacks and a wipe removed every copy of the earlier request. A station still had its successor. | It allowed that only if the node had lost its disk before the successor was submitted. |
| 1076009409 | The node refused the earlier pull for its deadline, and the station released it. A restore and two wipes removed that outcome. | It still counted the station as a holder of the request. |

**Fix.** A pull that never appears is forgotten if its node has lost it, no ground node holds its request, and a fault has removed its own ticket from the store. A node stops being a holder
when it releases a transfer that could have been refused or was abandoned, and that the orbital node has released before. The full seed 76012405 also showed [a fault of the product](older-request-follows-reissued-ticket.md).

The `releases` tester, a model, found the first version too lenient, by reading. It accepted the loss of any record of the pull log, and any release of a pull with
`if_infeasible=refuse`, so a station that wrongly dropped such a request passed.

**Tests.** The histories `pull_after_forgotten_predecessor` and `pull_after_forgotten_refusal`, which failed 24 and 10 of 40 timings. `OvertakenPullTest` shows that
the checker still reports a violation without any one of those conditions.

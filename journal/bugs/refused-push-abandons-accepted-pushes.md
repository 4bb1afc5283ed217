# A refused push abandoned accepted ones

Found by a model that checked a record of requests. A push with `--keep-latest 1` did not fit, and three pushes that had been sent blind were gone.

**Cause.** To make room, the node applied the `keep_latest` of the unaccepted submission.

**Fix.** An accepted push marks what it supersedes, and only marked pushes with a pending successor make room.

**Cost.** None.

**Tests.** `test_blind_pushes_survive_a_restart_and_a_refused_push`.

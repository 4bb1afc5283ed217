# A parameter in a request's body was ignored, and the request deleted

Found by a model that tested the clients. `prune?keep=1` with `dry_run=true` in the body deleted files, and `abandon` took the push that it should have kept.

**Cause.** Routes without a body accepted one, and only some handlers refused a parameter without a value.

**Fix.** The router refuses both for every change that takes no body.

**Cost.** None.

**Tests.** `test_request_with_an_ignored_parameter_changes_nothing`.

# `obt://` answered that a checkpoint did not exist during an outage

Found by a model that tested the clients.

**How it showed.** While the store answered 500, `exists()` and `isfile()` returned `False`, and `glob()` nothing. A job that resumes only if `latest` exists
started again from step 0.

**Cause.** fsspec's own methods swallow every exception. Also, the 404 for a `latest` whose newest file is lost or ambiguous became `FileNotFoundError`.

**Fix.** Both methods take only `FileNotFoundError` for absence, and such a `latest` raises `ObtError`. The API keeps its status, which clients of 0.5.0 expect.
A lost numbered step, a lost directory and a listing that the node could not check against the store raise too.

**Cost.** One more request for the `latest` of a group that has no usable step.

**Test.** `test_only_an_absent_path_does_not_exist` and `test_only_absence_makes_a_path_not_exist`.

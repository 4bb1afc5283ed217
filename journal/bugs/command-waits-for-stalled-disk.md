# A command waited without a timeout for a node whose disk was stalled

Found by a model that tested the manual's caveats.

**How it showed.** `push` still ran after 130 s, and `/health` said `ok`.

**Cause.** The client took any answer of `/health` for progress, and a satellite had no check for calls that never return.

**Fix.** Each thread records its current file operation. If one below the data directory or a directory store lasts 20 s, the node lists `disk_stalled`, and a
client no longer counts that node's answers as progress. A periodic probe was rejected: it writes to an idle satellite's flash, sees only its own directory, and
leaks a thread when it hangs.

**Cost.** Two uncontended locks for each file operation, and a timer every 4 s. A command fails after 90 s if a single operation, such as a huge sync, lasts
that long.

**Test.** `test_stalled_disk_is_a_problem_until_it_responds` and `HttpClientTest.RequestEndsWhileTheServerListsAStalledDisk`.

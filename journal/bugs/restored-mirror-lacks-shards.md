# A mirror that was restored from a snapshot never got the later shards

Found by a model that tested the mirror.

**How it showed.** No problem was listed, and a promotion lost acknowledged puts.

**Cause.** Shards were copied only when the primary's keys changed, and nothing checked earlier files.

**Fix.** Each gateway [compares its part of the mirror](../mirror-trust.md) when it starts, after an outage and when a log is shorter.

**Cost.** About three requests for each file, in the background.

**Test.** `test_mirror_trust.py::test_mirror_without_a_problem_has_everything_again`.

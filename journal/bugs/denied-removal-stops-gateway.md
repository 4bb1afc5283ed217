# One denied removal stopped `prune` and a new gateway

Found by the `connectors` tester, a model (`denied_deletion`). A bucket policy protected one stream. After an `rm` there, no stream could be pruned, and a gateway with a new disk listed nothing.

**Cause.** The index and `prune` first finished all recorded deletions, and stopped at the first error.

**Fix.** Removals are a job of their own, with a listed problem. `prune` deletes the rest, and then exits with 1.
It adds no further record for such a file, each of which was retried without end (`s3_cases`, by the `intake` tester, a model).

**Test.** `test_denied_removal_concerns_only_its_file`.

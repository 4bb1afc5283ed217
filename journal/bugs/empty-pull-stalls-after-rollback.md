# A pull of an empty file stayed `queued` after a rollback

Found by a sweep of simulator seeds (71033628), and traced by a model.

**How it showed.** A node's disk is rolled back to when a pull of an empty file had its ticket, but had not been admitted. The archive lists it as
`visible`. On the node it never ended, and blocked its stream.

**Cause.** A node ignores the archive's outcome for a pull whose payload is complete, because it is about to publish that. An empty payload is always
complete. But the request lacked its content, and no gateway sends that for a final pull.

**Fix.** The request must have its content too. Otherwise the pull is `refused` as `lost_with_disk`, like any other.

**Cost.** None.

**Test.** The history `empty_pull_without_content_after_rollback`.

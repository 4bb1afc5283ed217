# A returned file was never confirmed to its node

Found by a sweep of simulator seeds, and traced by the `seeds` tester, a model.

**How it showed.** The node kept the push `queued` (seeds 7242853, 7523129).

**Cause.** The indexer ended the loss in the catalog's database, but not in memory. Copies were released only if the count of missing files fell
between two probes.

**Fix.** A loss that is in memory ends only through `amend_status`, and each return starts the release.

**Cost.** None.

**Test.** The histories `returned_file_stays_missing_in_memory` and `returned_file_without_release_scan`.

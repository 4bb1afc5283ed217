# `get` failed or mixed two versions while a shard was replaced

Found by the `connectors` tester, a model.

**Symptom.** `get shards/NAME` reported an intact shard as corrupt. After a broken connection, standard output got parts of two versions.

**Cause.** The client looked the shard up, and then requested its content by name alone.

**Fix.** It sends `If-Match`, and starts again with the new version. If a part has gone to standard output, it fails and says that the shard was replaced. It has no cost.

**Test.** `test_download_of_a_shard_that_is_replaced_mixes_no_versions` in `tests/system/test_client_faults.py`.

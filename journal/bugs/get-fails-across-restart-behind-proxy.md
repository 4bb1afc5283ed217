# `get` failed when the node restarted behind a proxy that answers `/health` itself

Found by the `uploads` tester, a model.

**How it showed.** The archive node was killed during `get`, and was back after 3 s. `get` had already exited with "unexpected HTTP status 502".

**Cause.** The proxy's `/health` ended the wait for the node, and `get` retries only once without progress.

**Fix.** A 502, 503 or 504 without the node's error document does not count as that retry. `get` repeats the request until 60 s after its last byte.

**Cost.** If the node stays down behind such a proxy, `get` fails after 60 s, as it does without a proxy.

**Test.** `test_download_resumes_after_502_from_a_proxy_that_answers_health_itself`.

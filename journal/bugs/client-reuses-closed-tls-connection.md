# A submission failed on a TLS connection that a proxy had closed

A lead of the `clients` tester, a model. It was a regression of [the fix for repeated submissions](client-repeats-submission.md).

**How it showed.** Behind a TLS proxy that had closed an idle connection, the next POST failed with "the connection closed. The request may have taken effect", although nobody had received it.

**Cause.** libcurl 7.88 takes a pending `close_notify` alert for data on a live connection, and reuses that. The client then refuses to repeat the request.

**Fix.** Before each request, the client discards a connection that is readable. A proxy that closes it while the request is under way still causes that error, because the client cannot know whether the request arrived.

**Test.** `test_submission_avoids_a_tls_connection_that_a_proxy_has_closed`.

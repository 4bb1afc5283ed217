# A published push crosses the downlink again during an outage of the store

**Open.** Found by the `releases` tester, a model. It is a regression of [a fix for lost data](gateway-releases-before-it-reads-its-log.md); release 0.3.0 does not have it.

**How it shows.** A push is published between passes. The gateway restarts while its intact store is unavailable, and the station restarts too. In the next pass the
satellite sends all 20 MB again, which breaks promise 3. Without the station's restart it sends nothing.

**Cause.** A gateway without its store confirms no push, because the store may have lost the file. It answers the satellite's audit as if it had nothing, so the satellite repairs.

**Why it stays.** No fix was tried. The gateway would need an answer that neither releases the copy nor asks for it. Undoing the earlier fix would lose files.

**Test.** `test_published_push_is_not_sent_again_after_restarts_without_the_store` is expected to fail.

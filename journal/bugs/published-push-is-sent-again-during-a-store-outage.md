# A published push crosses the downlink again during an outage of the store

Found by the `releases` tester, a model. It is a regression of [a fix for lost data](gateway-releases-before-it-reads-its-log.md); release 0.3.0 does not have it.

**How it shows.** A push is published between passes. The gateway restarts while its intact store is unavailable, and the station restarts too. In the next pass the
satellite sends all 20 MB again, which breaks promise 3. Without the station's restart it sends nothing.

**Cause.** A gateway without its store confirms no push, because the store may have lost the file. It answers the satellite's audit as if it had nothing, so the satellite repairs.

**Fix.** Such a gateway now gives [no answer for that push](../file-state.md), which neither releases the copy nor asks for it. 

If the station reached no gateway at all, the satellite still repaired at once, because the restart had made the station forget its release. Letting the satellite wait for a gateway would
also delay the repair of a real loss, during the outage in which it matters most. So the station now keeps its last 50,000 releases in its journal, each with its epoch, at about 50 bytes each.

**Test.** `test_published_push_is_not_sent_again_after_restarts_without_the_store`. It started the satellite together with the station, and so tested that other case; it now waits for the station's link.

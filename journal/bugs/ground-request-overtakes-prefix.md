# A ground request overtook the unreleased shards of a prefix

Found by a model that tested the core. It also overtook a single pull behind the prefix, which the gateway did not know despite a contact.

**Cause.** Deferred requests were not reported.

**Fix.** They are, and a ground request follows them like any pull without a ticket. The gateway asks the node to release the stream. My
first version only rejected the request, which would have lasted for days with `--prefetch`. It also reported the prefix as released
together with its last shards, whose manifests could arrive later; it now waits for the last shard's ticket.

**Cost.** Out of contact, or if the tickets take over 3 s, the ground request fails and must be repeated.

**Test.** `test_ground_request_follows_unreleased_shards`.

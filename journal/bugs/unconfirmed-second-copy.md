# One station's claim of a second copy let an orbital node evict

Listed by the `journal` tester, a model, from the documents.

**How it showed.** On unchanged processes, a station forwarded to an archive node with a key that the fleet did not have. It signalled the ranges as
replicated, and the full orbital node evicted them for its next push.

**Cause.** The node trusted a replicated claim until the named holder contradicted it. It also trusted one without a holder, and a station's word that
it had released the transfer.

**Fix.** A range is evictable only if another ground node's own signal claims it too. Relayed signals were already authenticated end to end, so the
protocol is unchanged and older ground nodes confirm too. The node asks the named holder in its routine audits. It does not repeat that audit while
a station in contact names the holder: doing so raised the feedback of 415 idle pushes to 1.8% of the link, against a limit of 1.2%. That left 1.25%, which
batching did not lower. So payloads under 16 KiB are confirmed only once 1% of the storage is used.

**Cost.** A range becomes evictable up to 0.5 s and a round trip later, so the end of a pass only in the next contact. In an outage of the archive,
idle pushes at other stations have two custodians to audit. Two stolen keys still suffice, and a range that a liar claims may have one real copy.

**Test.** `test_false_second_copy_of_a_station_causes_no_eviction`, and `SecondHolderTest`.

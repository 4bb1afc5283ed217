# A station resent pull ranges that the node had acknowledged

Found by the simulator before the round: seed 7333825. A model traced it.

**How it showed.** After a pause of the node, a station sent a segment again 100 ms after it had received its custody signal.

**Cause.** A signal removed its ranges only from the current demand. An older demand that arrived later put them back.

**Fix.** For 500 ms after a node's signal, its claim is also removed from new demands. Removing it for good was rejected, because a lost signal of a
discarded range would then stall the pull.

**Cost.** If that signal is lost, such a range waits for the next repetition of the demand.

**Test.** The history `demand_follows_its_signal`.

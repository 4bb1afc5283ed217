# A restarted station sent acknowledged ranges of a pull again

Found by a sweep of simulator seeds (1072014918), and traced by a model.

**How it showed.** A station restarted during a pass over LTP, with reordered and duplicated packets. It then sent 16 KiB that the node had acknowledged before the crash.

**Cause.** A delayed demand can be older than the node's last signal, so a signal overrides demands for 500 ms. The station stores the claim, but not that time.

**Fix.** A stored claim overrides demands for 500 ms from the first one that the new process reads.

**Cost.** If the node has really lost those ranges, they wait for its next demand or signal.

**Test.** The history `old_demand_after_station_restart`.

# A paused station sent acknowledged ranges of a pull again

Found by a sweep of simulator seeds (62042528 and 62070571 on abb133d), and traced by a model.

**How it showed.** A station was paused in one pass and resumed in a later one. It sent ranges that the node had acknowledged to another station in
between.

**Cause.** It served the demands in its memory and in its socket's buffer, which have no age.

**Fix.** A station detects a stall by a late timer, and serves no demand that it read before the stall or within 200 ms of its end. The node repeats
its demand, [sooner for a lagging station](stalling-station-serves-no-pull.md).

**Cost.** Up to 1.2 s of uplink after a stall of over 0.5 s, and two wake-ups a second on an idle station.

**Test.** The histories `station_pause_with_queued_demands` and `station_pause_before_its_contact`.

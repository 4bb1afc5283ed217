# A satellite bypasses a healthy station while the gateway spills to a slow store

It costs downlink (80 KiB in the history below), and loses no data.

**How it showed.** Seed 7300047. The only gateway's disk was nearly full, and its store was slow. It acknowledged none of gs-2's ranges of one push from 19.5 s to 25.8 s.
At 24.5 s the satellite sent them again through gs-1, whose ranges of that push waited just as long.

**Cause.** `PushForwarder::do_gateways_accept_data` recognizes a [stalled archive](bypass-during-archive-stall.md) only if no gateway can publish or grants credit.
A gateway that spills slowly does both, so the station takes the store's delay for its own.

**Fix.** A gateway's status says whether a spill has waited 500 ms for the store in the last 4 s. A station then calls its backlog nominal.

**Test.** The history `slow_spill_causes_no_bypass`.

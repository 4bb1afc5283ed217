# A shared backhaul made a healthy gateway `gateway_slow`

Known from the journal, and listed by a model that read it at the start of the round.

**How it showed.** In seeds 2352478 and 2056770 a gateway handed over its nodes with no fault.

**Cause.** The flow was not idle, as the journal guessed. The station's flow to another gateway took nine tenths of its backhaul, and the probe then
got all of it.

**Fix.** The probe must also exceed twice the rate of the station's flows to other gateways.

**Cost.** A station whose other flows take half of its backhaul no longer detects a slow gateway. Pulls from two gateways over one backhaul are
compared as before.

**Test.** The histories `backhaul_shared_until_probe` and `backhaul_shared_between_gateways`.

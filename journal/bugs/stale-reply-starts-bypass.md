# A station's outdated reply started a bypass

Known as four failing seeds of 80 in [sick-machines.md](../sick-machines.md). One more journal write on the satellite moved it to seed 5, which CI runs. The satellite sent 4 MB again that a station
was forwarding.

**Cause.** A reply counted as current whatever its version. One from the end of an outage waited 17 s behind the station's backlog, and then withdrew its nominal delay.

**Wrong guesses.** That the gateway had lost contact with the station; a print showed that it had not. And `is_query_recent()` measures gaps between queries, not their age.

**Fix.** A reply with an older version counts only if it answers a later query, as after a restart.

**Cost.** None.

**Tests.** `ArchiveOutageCausesNoResendAroundAnUnconfiguredThinBackhaul`.

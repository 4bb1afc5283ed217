# A station behind a NAT takes no copy during an archive outage (open)

A model listed it among the documented limits.

**How it shows.** If every other station is behind a NAT, a station lists `no_second_copy` during an archive outage, and orbital nodes evict nothing
that it holds. No data is lost.

**Cause.** The station that needs a copy opens the contact.

**Fix.** None was attempted. Every station that loses its gateways would have to contact the others. Two stations that are both behind a NAT would
still need a relay.

**Test.** `OpenHistoryTest.KnownIssueStationBehindANatTakesNoCopyDuringAnArchiveOutage`, which is expected to fail.

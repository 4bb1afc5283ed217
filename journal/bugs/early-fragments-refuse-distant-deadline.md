# Fragments that precede the reply get a distant deadline refused

A developer, a model, found it by reading, and the simulator shows it.

**How it shows.** A compressed pull has begun on a disk that holds only one of two payloads. A second one has a distant deadline and `--if-infeasible refuse`. If the archive's reply is delayed, it is refused; otherwise it waits, and is visible in time.

**Cause.** The node accepts fragments before it knows that the payload needs decoding space. `PullReserver::select_pulls` pauses only a pull without data, so the reservation fails.

**Fix.** The node discards those fragments, and the pull pauses like any other. That first looked too costly, but the failed reservation discarded them too. Rejecting every fragment
before the reply would delay urgent pulls on every disk.

**Cost.** What arrived before the reply crosses the uplink again, only on a disk that cannot decode both pulls.

**Test.** `CompactDeadlineTest.FragmentsThatPrecedeTheReplyGetNoDistantDeadlineRefused`.

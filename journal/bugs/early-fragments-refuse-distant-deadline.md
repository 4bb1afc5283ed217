# Fragments that precede the reply get a distant deadline refused (open)

A developer, a model, found it by reading, and the simulator shows it.

**How it shows.** A compressed pull has begun on a disk that holds only one of two payloads. A second one has a distant deadline and `--if-infeasible refuse`. If the archive's reply is delayed, it is refused; otherwise it waits, and is visible in time.

**Cause.** The node accepts fragments before it knows that the payload needs decoding space. `PullReserver::select_pulls` pauses only a pull without data, so the reservation fails.

**Not fixed.** The node would have to reject such fragments, which delays urgent pulls on every disk, or discard data that it has acknowledged. The refusal loses nothing, and the request can be repeated.

**Test.** `CompactDeadlineTest.KnownIssueFragmentsThatPrecedeTheReplyGetADistantDeadlineRefused`, expected to fail.

# A station did not use its last 64 KiB for a second copy

Found by a sweep of simulator seeds (76017539), and traced by a model. **Open** for a station with less than 256 KiB of storage.

**How it showed.** A station was destroyed, and the gateway had the only ground copy of 16 KiB. It listed `no_second_copy` until the transfer ended, although
another station could still pin 36 KiB. The seed's partition and orbital rollback only kept the transfer pending.

**Cause.** A station reserves up to three quarters of its storage for transit, and takes copies only while it can pin a segment of the maximum size, 64 KiB.
So it could stop 64 KiB short of the quarter that the manual and the checker expect.

**Fix.** That remainder counts toward the three quarters. The checker is unchanged.

**Cost.** A station whose reserve is at that limit has 64 KiB less for transit.

**Open.** The reserve is never below 128 KiB, so a station with less than 256 KiB can still refuse a copy that would fit. The gateway then lists `no_second_copy`.
A smaller reserve was not tried: files can pass a full station only through it.

**Test.** The histories `copy_in_last_pinnable_segment` and `copy_in_last_pinnable_segment_after_outage`.
`OpenHistoryTest.KnownIssueStationOf180KilobytesTakesNoCopy` is expected to fail.

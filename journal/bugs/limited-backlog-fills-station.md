# A blocked stream filled a station while the gateway's disk was almost empty

Found by the `recoveries` tester, a model. It was a regression of the [limit on a shared disk](backlog-fills-shared-disk.md).

**How it showed.** A stream's first file lacked space on a shared disk of 250 MiB, and 260 MB of successors were queued in orbit. One pass filled a station of
30 MB. Another satellite's push with a deadline was admitted, waited for that station, and became `late`. The gateway had 248 MB free.

**Cause.** The limit had no timeout for a backlog that exceeds the free space, on the assumption that it would fill the gateway's disk before a station. That
is false if the station is small, or the backlog is still in orbit.

**Fix.** The timeout of 10 s applies to that backlog too while a station in contact reports that it cannot evict over half of its storage, and has a
backlog that fits the free space. The `staging` tester, a model, showed that the first version accepted an empty backlog, so an idle station with second copies ended the limit.
The `outages` tester, a model, showed the same with a busy one, so the gateway now admits only that station's fragments. Removing the limit was rejected: with large stations it keeps the space that `prune` frees.

**Cost.** Behind such a station, the backlog of a stream that waits for space can fill the shared disk over several passes, as in release 0.3.0.

**What remains.** With large stations the limit lasts until space is freed, and the same tester showed two more effects, which 0.3.0 does not have. After 30 s the
satellite bypasses the station and sends acknowledged ranges again, which breaks promise 3. And the rejected retries can saturate a thin backhaul, so that
other streams wait. No fix was tried, and two tests of `test_limited_backlog.py` are expected to fail. Without the limit, that backlog fills the disk, which stops every stream and which `prune` may not cure.

**Test.** `test_backlog_that_exceeds_a_shared_disk_does_not_fill_a_small_station` and `test_station_that_holds_second_copies_does_not_end_the_backlog_limit`.

**Closed after 0.4.0** by the pause of [space reservations](../space-reservations.md). Both tests that were expected to fail pass. The small station now keeps its backlog in orbit.

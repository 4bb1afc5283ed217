# `counts.visible` exceeded the listing

A lead of the `commands` tester, a model, which saw an excess of up to 23 after wipes and rollbacks of gateways.

**Cause.** The catalog counts a final status in memory until its record reaches the database. An amendment within those 200 ms replaced the record, so
that count stayed until the next restart. A gateway that reads a log from its start amends each lost pull that quickly.

**Fix.** The catalog remembers what it has counted under each serial, and subtracts all of it up to the last one that it writes.

**Cost.** None.

**Test.** `CatalogTest.CountsAStatusOnceIfItIsAmendedBeforeItsWrite`.

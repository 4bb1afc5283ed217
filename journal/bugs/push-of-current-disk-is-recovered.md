# A push is `recovered` although its node has not lost it (open)

Found by a sweep of simulator seeds, in 2 of 17,700. A model minimized both, and had no time for a fix. The files are intact, in `recovered/`.

**Seed 66013721.** A node is rolled back and restarts several times, once with its clock behind, and a restore loses its whole log. The gateway links
the first chain again and excludes the four later ones, although they are of the current disk. This is probably a fault of the product. Its cause is
not traced. The seed passes on abb133d, which may be due to timing alone.

**Seed 66015380.** A node is wiped, starts with its clock behind, and restarts with the right time before any gateway hears it. That is the documented
conditional adoption. The checker probably misses it because the push's reply came from a later process than the one that stored it.

**Test.** `OpenHistoryTest.KnownIssuePushOfTheCurrentDiskIsRecovered`, which is expected to fail, shows the second.
The first has no test. [Its history](current_chains_excluded_after_restore.history) fails on 2be9da1 in one timing. On 39289d0 it passes 1,700 timings, although nothing has addressed it.

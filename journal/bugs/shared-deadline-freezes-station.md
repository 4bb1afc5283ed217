# Many pushes with one deadline froze a station

Found by the `deadlines` tester, a model (`shared_deadline_stalls_station`). Behind 20,000 files, another satellite's urgent byte took up to 72 s.

**Cause.** Each file passed its deadline to all predecessors, and then its later due time.

**Fix.** Only deadlines are inherited, so an equal one changes no predecessor.

**Test.** `UrgencyTableTest.EqualDeadlineAdvancesNoPredecessor`.

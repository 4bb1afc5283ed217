# The admitted push with the earliest deadline was late

Found by the `deadlines` tester, a model (`earliest_deadline_waits_at_station`). It waited 30 s behind another satellite's pushes, which had time to spare.

**Cause.** A station let no file overtake an earlier arrival.

**Fix.** A file overtakes those that stay on time behind it.

**Test.** `UrgencyTableTest.OvertakesOnlyFilesThatStayOnTime`.

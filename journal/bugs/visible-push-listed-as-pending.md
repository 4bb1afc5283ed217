# A gateway lists a visible push as pending again (open)

The `record` tester, a model, saw it once under load, for 2.5 s, with a paused owner and a stalled path between two gateways.

**How it shows.** A listing of pending states includes a push whose `visible` event the gateway has given, until the gateway learns the outcome. `obt status ID` and a listing of all states are right.

**Cause.** `Catalog::apply_change` hides only the statuses that are pending when it indexes a publication. A mirrored status that arrives later is not hidden. The tester's run was not repeated, so it may have had another cause.

**Not fixed.** A set of all indexed ids would hide pushes that a restore makes pending again, and a database read for each pending match would change how listings are paged.

**Test.** `CatalogTest.KnownIssueLateMirroredStatusListsAVisiblePushAsPending`, expected to fail. It forces that order on the catalog.

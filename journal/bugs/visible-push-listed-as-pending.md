# A gateway lists a visible push as pending again

The `record` tester, a model, saw it once under load, for 2.5 s, with a paused owner and a stalled path between two gateways.

**How it shows.** A listing of pending states includes a push whose `visible` event the gateway has given, until the gateway learns the outcome. `obt status ID` and a listing of all states are right.

**Cause.** `Catalog::apply_change` hides only the statuses that are pending when it indexes a publication. A mirrored status that arrives later is not hidden. The tester's run was not repeated, so it may have had another cause.

**Fix.** Listings and single reads merge memory and database by one function, `read_newer_status()`: a push's stored outcome replaces a pending status. A listing that finds such a push hides it, and starts again,
so its page stays complete. That costs one indexed read for each pending push of a page.

The same rule covers two leads. A stored abandonment did not replace a pending status, because it has no path. And `remove_uncommitted_changes()` replaced an outcome whose commit was slow by the last
committed status, although the database already had it from the log. That would show a push as `visible` and later as `active`; the run that showed it was not repeated.

**Tests.** `LateMirroredStatusDoesNotListAVisiblePushAsPending` and the two tests after it.

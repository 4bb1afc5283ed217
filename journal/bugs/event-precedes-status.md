# An event said `visible`, and the status `queued`

Found by the `record` tester, a model.

**How it showed.** At a gateway that heard no other, after a restore was requested there (`event_precedes_status`).

**Cause.** The lookup stored the outcome in the database, while the pending status in memory took precedence.

**Fix.** A stored publication takes precedence.

The `core` tester, a model, then found that listings, counts and waits still used the pending status. They now skip it, and the gateway reads that log within a second.

**Cost.** One database read for the status of a pending push.

**Test.** `CatalogTest.StoredPublicationPrecedesAPendingStatus`.

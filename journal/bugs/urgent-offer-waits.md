# A ground request with a deadline waited behind those without one

Found by the `core` tester, a model (`delay_urgent_offer`). Behind 20,000 requests, the node learned of it after 37 s, and refused it.

**Cause.** Offers were ordered by priority and ticket only.

**Fix.** They are also ordered by deadline, which predecessors inherit.

**Test.** `OfferSenderTest.DeadlineAndItsPredecessorsGoFirst`.

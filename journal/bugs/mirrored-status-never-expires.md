# A gateway listed a finished or lost transfer as `queued` for good

Found by a sweep of simulator seeds, and traced by the `seeds` tester, a model.

**How it showed.** Seeds 7306026, 7329798, 7155946 and 7271781.

**Cause.** A status that was mirrored from its owner was queried only when a contact or the epoch changed, and the answer `refused` was ignored.

**Fix.** Mirrored statuses are queried in turns, and every final state is accepted.

**Cost.** While it has mirrored statuses, a gateway sends each owner one query every 10 s.

**Test.** The histories `mirrored_*`.

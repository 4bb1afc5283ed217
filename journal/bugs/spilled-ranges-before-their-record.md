# Spilled ranges counted as durable before their record was

Found by a sweep of simulator seeds, and traced by the `seeds` tester, a model.

**How it showed.** After a gateway's wipe, the store returned ranges that a power loss would have undone (seeds 7178995, 7756118). No signal left
before the commit.

**Cause.** A listing adopted old chunks as soon as the payload's record was written, not committed.

**Fix.** They stay orphaned until that commit.

**Cost.** One more listing in that case.

**Test.** The histories `orphaned_chunks_listed_*`.

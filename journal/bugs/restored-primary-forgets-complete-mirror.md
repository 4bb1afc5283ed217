# A primary that was restored to the time of a first copy released without its complete mirror

Found by the simulator, once it combined restores with a mirror.

**How it showed.** A gateway with a new disk released a push that the mirror lacked.

**Cause.** The restored role said that the first copy was under way, during which nothing waits.

**Fix.** In that role, a gateway waits for its first poll of the mirror, and then for the mirror if that is complete.

**Cost.** Up to 5 s after a start during a first copy.

**Test.** `primary_restored_to_first_copy.history`.

# A stream exceeded its prefetch limit after a restart

A known issue of 0.5.0, which the simulator shows with seed 94408277.

**Cause.** A restart restores reservations, but not which pulls were within the limit. When an earlier pull got its size, only those known
to be within were displaced.

**Fix.** A full stream loses every reservation beyond its limit.

**Cost.** While a stream is full, each selection of pulls visits the reservations once.

**Test.** The history `prefetch_limit_after_restart`.

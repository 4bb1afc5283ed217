# `rm` at a gateway of 23e9e9e deleted the source of a pending restore

Found by the `operator` tester, a model, at the start of the round. Its script was lost.

**Cause.** That release consults only its own catalog, and knows no restore claims. So it can miss a restore that it has not read from the pull log
yet. Beside a gateway of 4569abc or of this release, it refused an `rm` 3 s after the request in 4 of 4 runs.

**Not a bug of this release.** The deletion runs in the old program, which no change here can reach. The upgrade notes of 0.3.0 forbid `rm` until
every gateway is upgraded, and this release runs beside 0.3.0 only.

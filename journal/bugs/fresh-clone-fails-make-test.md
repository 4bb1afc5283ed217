# `make test` failed in a fresh clone

**Found by** a model that followed the README.

**How it showed.** 14 errors in `test_pull_keys.py`. Its fixture built a `MixedCluster`, whose constructor ran the old release, and only then selected the
current one. Only `.ci/run` builds the old release.

**Cause.** CI installed every optional tool before `make test`, so it never saw a test that needs one without skipping.

**Fix.** The fixture passes its binary to the constructor. CI installs the optional tools in another directory, runs `make test` without them, and then
runs the skipped tests with `make test-skipped`. Running the whole suite twice would have added about ten minutes; this way each test runs once.

**Cost.** CI builds two old releases: 0.5.0 runs beside the current one, and 0.4.0 still writes the stores, tokens and state files that tests open.
Seven tests of a 0.4.0 node beside newer ones were deleted, because that is no longer supported. The paused backlog's test no longer waits for the station
to fill, which only 0.4.0 did.

**Test.** The first test stage of `.ci/run`.

# `obt://` never verified a member that has no checksum of its own

Found by a model that tested the manual's caveats, and for foreign archives a model that tested the clients.

**How it showed.** A whole member with a flipped bit was returned, if release 0.4.0 had pushed the directory, or if it came from `tar -b 4096`, `tar
-V` or `tar --format=v7`.

**Cause.** The client took a missing span to mean that nothing is to be verified.

**Fix.** Every location has a span. Without one from the satellite, it is the whole archive with its SHA-256.

**Cost.** A process reads such a directory whole once.

**Test.** `test_no_read_returns_a_damaged_byte` in `tests/python/test_filesystem.py`.

# `doctor` said that a satellite cannot push while it pushed plaintext

**Found by** a deleted test of encryption, once it was ported from 0.4.0 to 0.5.0. No release had this fault.

**How it showed.** For a satellite of 0.5.0 without the payload key, `doctor` said "cannot push without the payload key". Stations could read its pushes.

**Cause.** The message described only the current release, which waits for the key.

**Fix.** It says "stations can read the payloads" of a satellite whose summary is that of 0.5.0.

**Cost.** None.

**Test.** `test_old_satellite_without_the_payload_key_continues_until_its_upgrade`.

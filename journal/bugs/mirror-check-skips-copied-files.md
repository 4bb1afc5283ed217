# The check of a mirror passed although it was damaged

Found by a model that tested the mirror.

**How it showed.** `archive copy --from MIRROR` exited with 0 for a truncated file that the destination already had, also with `--scrub`.

**Cause.** A copy reads no source whose copy is intact. With equal bucket names, it could also read the primary's endpoint.

**Fix.** `--scrub` hashes a source that is a mirror, and the manual names that flag. `--from` with the mirror's name takes the mirror's endpoint and profile, and is refused if both stores have that name.

**Cost.** Such a scrub reads both stores.

**Test.** `test_mirror_trust.py::test_scrub_from_a_mirror_finds_its_damage_each_time`.

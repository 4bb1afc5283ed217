# A tar archive with data after its end marker was accepted

Found by a model that tested deletions, right after [the first fix](invalid-tar-is-accepted.md). With a zeroed header, or two concatenated archives, the push succeeded and displaced its
predecessor, and `get` exited with 0 without the later members.

**Cause.** libarchive stops at a zero block, and the validator passed the rest on. The test had only truncated archives and forbidden entries.

**Fix.** Only zeros may follow the last entry's padding. An archive without entries is at most one default record of 10 KiB, so a larger body of zeros is refused too.

**Limits.** An archive that is zero from one header to its end equals a padded one. Archives that a satellite of 0.5.0 has accepted do not get this check.

**Cost.** A backward scan over the zeros at the end of each read of headers. It was not timed; the content of large members bypasses it.

**Tests.** `test_directory_with_an_invalid_tar_archive_is_refused` zeroes each header.

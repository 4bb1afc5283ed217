# `prune` deleted behind two silently damaged files

Found by a model that tried the manual's caveats. `verify` reported both kept files, and `prune --keep 2` then deleted the only intact one.

**Cause.** Two unchanged fingerprints, or a last byte in the mirror, replaced a hash. `verify` recorded nothing.

**Fix.** The newest kept checkpoint is always hashed. A failed verification leaves a record, which makes rules hash that file too.

**Cost.** One read of a checkpoint for each deletion.

**Tests.** `test_prune_reads_only_the_newest_file_and_only_before_a_deletion`, which asserted the omitted read, and `test_file_whose_verification_has_failed_does_not_count`.

# A drill on a snapshot deleted from the production mirror

Found by a model that tested the manual's caveats.

**How it showed.** The snapshot had the primary's path on another machine. Its `rm` reached the mirror, and production listed no problem.

**Cause.** The mirror knew its primary by its path, and nobody read a log that had no record in the primary.

**Fix.** The mirror also records an inode of its primary. A gateway uses no mirror that has a record which its store lacks, and lists that. `format` needs `--force` to take a mirror from a primary that
it cannot read. A block-level snapshot keeps the inode, so it still passes until production confirms anything.

**Cost.** A listing of each log in the mirror before a gateway's first confirmation. A primary that is copied to another disk must be attached again.

**Test.** `test_mirror_trust.py`: `test_copy_at_the_path_of_the_primary_does_not_write_to_its_mirror` and `test_foreign_deletion_in_the_mirror_is_a_problem`.

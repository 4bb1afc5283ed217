# A backup of a former primary succeeded

Found by a model that tested the mirror.

**How it showed.** After a promotion, a backup job with the earlier cluster file exited with 0 and copied nothing new.

**Cause.** `archive copy` ignored its source's role.

**Fix.** It refuses a source that is superseded, whose mirror was promoted, or that is behind the epoch or the moves of a gateway in its cluster file. `--force` salvages such a store.

**Cost.** Up to 5 s each for a mirror and for gateways that do not respond.

**Test.** `test_mirror_trust.py::test_superseded_primary_is_no_source_of_a_backup`.

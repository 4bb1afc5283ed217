# Retention rules and standbys lost a renamed node

Found by a model that tested the mirror and backups, and by one that tested the core. A fleet rule of `--keep 1` deleted what `--keep 10` had protected, and a standby silently stayed behind.

**Cause.** Both stored only the name.

**Fix.** Both store the id. A rule of 0.5.0 takes it from the newest push under its name, so one for a node that has never pushed must be set again.

**Cost.** A rule's lookup visits all rules.

**Tests.** `test_files_that_a_rule_protects_survive`, `test_standby_follows_a_renamed_source_and_protects_only_its_last_restore`.

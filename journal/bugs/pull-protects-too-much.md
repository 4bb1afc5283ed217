# A pull protected equal files, and outlasted its end

Found by a model that checked a record of requests, and by one that tested the core. `rm` refused another stream's file with the same bytes. Retention left a file for up to an hour after its restore.
An absent standby's abandoned restores kept every checkpoint.

**Cause.** Pulls were matched by digest alone. A skipped file set no time for the next look. An abandoned pull is pending until its node's contact.

**Fix.** A reference has its file's key, and ends with the recorded abandonment. Retention examines a stream with a skipped file in each round.

**Cost.** One listing of the references in such a round.

**Tests.** `test_pull_protects_only_its_file_and_only_while_it_is_pending`, `test_standby_follows_a_renamed_source_and_protects_only_its_last_restore`.

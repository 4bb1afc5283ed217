# A backup lost its last complete step

Found by a model that tested the mirror and backups. The disk filled during the next step. Rank 0 of the old step was removed, and rank 1 of the new one did not fit.

**Cause.** The copy looked for a successor in the same stream only.

**Fix.** Deletion records name the steps. A full disk gives up only a step that has a successor there, or is already incomplete.

**Cost.** The disk needs room for two steps.

**Tests.** `test_backup_keeps_a_usable_checkpoint`.

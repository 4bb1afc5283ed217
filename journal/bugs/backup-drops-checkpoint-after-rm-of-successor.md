# `rm` of a damaged file removed its predecessor from the backup

Found by a model that tested the mirror and backups. The manual's remedy for an uncopied file made the next copy remove the stream's only intact checkpoint.

**Cause.** The deletion ended the error that had held the older deletion back.

**Fix.** A file that a rule has deleted stays until the backup has a proven successor: see [proven-successors.md](../proven-successors.md).

**Cost.** That file's space. After a restore it is listed as reappeared.

**Tests.** `test_backup_keeps_a_usable_checkpoint`.

# A backup beside `prune` lost the last checkpoint of a stream

Found by the `backup` tester, a model, at the start of the round (`backup_during_prune_has_no_checkpoint`, `backup_applies_stale_deletion`).

**Symptom.** A push and `prune --keep 1` during a copy left the backup without any file of the stream. After a mistaken `rm` was undone by a
restore, each backup removed that file again. Both exited with 0.

**Cause.** The logs were listed once, and deletions were read later than the commits. Any deletion record of the destination passed for the
source's with the same index.

**Fix.** Deletions are read before commits, so each deletion that is applied has its successor in the list of files. A pass with a new error
is followed by another over the new records. Only the source's intact records remove a file, and only the transfer that they name. If a
stream's successor cannot be copied, that deletion and the later ones are held back. Every record that both stores have is compared, and a
difference refuses the copy before any write. An absence is confirmed against the source's identity, so a source that is unmounted during
the copy fails it.

**Cost.** Each run reads all records of both stores, and writes each log in order instead of concurrently.

**Tests.** `test_backup_during_prune_has_the_successor`, `test_deletion_waits_for_an_intact_successor` and
`test_destination_with_another_deletion_is_refused` in tests/system/test_backup_rules.py.

# The hash of a kept file let `prune` empty a stream, or stop at one

Found by the `deletions` tester, a model. Both were regressions of [that hash](prune-keeps-truncated-file.md).

| How it showed | Cause | Fix |
|---|---|---|
| `rm` deleted the newest file while `prune --keep 1` hashed it, and `prune` then deleted all the others. | The read of an unlinked file succeeds, and only a failed read was followed by a check for a deletion. | Each hash is followed by that check. |
| One corrupt object on MinIO stopped every `prune` before the later streams. | MinIO closes the connection, which reads as an outage. | `prune` leaves that stream, continues, and then fails with that error. The `outages` tester, a model, showed that damaged metadata needs this too. |

**Cost.** One more store request for each hash. In an outage that begins during `prune`, each remaining stream takes about 3 s to fail.

**Tests.** `RetentionTest.FileThatIsDeletedDuringItsHashDoesNotCountAsKept` and `test_prune_continues_after_a_stream_whose_file_the_store_cannot_serve`.

# A backup that overlapped another reported an intact file as not copied

Found by a tester, a model, who paused one `obt archive copy` while a second one ran.

**How it showed.** The first copy exited with 1 and `not copied:` for a file that the backup had intact. The manual's remedy for that line is `obt rm`.

**Cause.** Each copy begins by discarding the destination's staging, to free what a killed copy has left. That also removed the running copy's staged object.

| Option | Why not |
|---|---|
| A lock | A bucket has none, and a lease needs a clock. One hung copy would also stop all later backups. |
| Discard only at the end | It still hits a slower copy, and a full disk needs the space first. |
| Repeat the failed object | In a directory, each record, shard version and migration step is staged too, so every write would need that loop. |
| Repeat after any error | Each backup with a really damaged file would hash the whole destination twice. |

**Fix.** A copy that is about to discard staging first changes `probes/last-discard`. A copy that has failed, and finds that record changed by another process, runs again
without discarding, up to five times. `copy_archive()` is idempotent, so that covers every write.

**Cost.** One more pass over the destination, only after an overlap and an error. If the destination is too full for that record, the first copy still reports its error.

**Test.** `test_overlapping_backups.py` holds the first copy's read of a second part, for both kinds of destination, with a second copy that finishes or fails.

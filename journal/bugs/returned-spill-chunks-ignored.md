# A gateway ignored spilled chunks that a restore had brought back

Found by the stored history `missing_spilled_chunk_in_read`, when an added store request changed its random order. Release 0.3.0 fails it with 3 of 100 other seeds.

**How it showed.** A push stayed `failed` although the store had every byte. One restore of the store removed its spilled chunks, a second one brought them
back, and the other copies were lost meanwhile.

**Cause.** A gateway forgot a range at its first failed read, until its next start.

**Fix.** It remembers such ranges. Whenever the store's state changes, as at `obt archive accept`, it reads and verifies them again, and holds the intact ones.

**Cost.** One read for each lost chunk at such a change.

**Test.** That history, unchanged. It passes with 200 of 200 seeds.

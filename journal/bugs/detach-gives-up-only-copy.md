# `detach` gave up a file or a record that only the mirror had

Found by a model that tested the stores.

**How it showed.** It exited with 0 without `--force`, although the primary had lost a file or had a damaged record. `promote` then refused that mirror.

**Cause.** It compared only the ends of the logs, which ignores files and takes a damaged record for present.

**Fix.** It reads the logs of both stores, and refuses if a record is intact only in the mirror, or if only the mirror has a file that no deletion names. It does not find a damaged
file, a lost payload of a shard, or a file whose commit has expired in the mirror.

**Cost.** Without `--force`, it reads every record twice. Files that a consumer has taken need `obt prune --vanished` first.

**Test.** `test_mirror_copies.py`: `test_detach_keeps_a_mirror_that_has_the_only_intact_copy`.

# Shard `prune` deleted behind a damaged shard

Found by a model that tested the mirror and backups. `--keep 1` left only a truncated shard, without a warning.

**Cause.** It checked only that the kept names existed.

**Fix.** It reads the kept shards first. A damaged one is named, stays, and does not count.

**Cost.** One read of each kept shard, if anything expires.

**Tests.** `test_shard_prune_keeps_a_usable_shard`.

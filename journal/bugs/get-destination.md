# `get` showed an empty destination, and stopped at a directory shard

Found by the `clients` tester, a model, at the start of the round (`get_exposes_empty_destination`, `get_prefix_stops_at_directory_shard`).

## How it showed

Another process saw the destination with 0 bytes. A repeated `get shards/PREFIX/` failed at a directory that it had fetched itself, and left the other shards unfetched.

## Cause

`get` reserved the name with an empty entry, for file systems without `RENAME_NOREPLACE`. No directory counted as unchanged, and the first conflict ended all connections.

## Fix

`get` renames without replacing, or links where that is not supported. It compares a directory by the hash of its archive, or else with a download, because another
program's tar archive has another hash. A conflict is named, and the other shards are fetched.

## Cost

A directory shard from a foreign archive, or one that differs, is downloaded in each run. A file system with neither `RENAME_NOREPLACE` nor hard links has a moment
in which another process's new file would be replaced.

## Test

`test_destination_of_get_is_never_empty`, `test_get_of_a_prefix_compares_directories_and_continues_after_a_conflict`.

# Open: `watch --pattern` pushes the file of a crashed writer if its format is unknown

A documented limit of 0.3.0.

## How it showed

A file that is neither `torch.save`, ZIP nor safetensors is pushed once it is closed and unchanged for 5 s, even if its writer was killed.

## Cause

The kernel closes the files of a killed process like any other, so a short file of unknown format equals a whole file with that content. No fix can tell them apart.

## Fix

Partial.

- Fewer formats are unknown: `watch` checks HDF5's write flag and end address, a NumPy array's shape, and MessagePack's structure. The HDF5 fields were read from files that h5py wrote and
  whose writer exited without closing them.
- Most formats give every save of a model one size. A file that is shorter than its two equal predecessors goes to `STREAM.late`, with status 5, so it is kept and is not `latest`.

The first two files of a series remain, a second crash at about the same size (`repeated_crash`, by the `saves` tester, a model), a pickle that is not named `.pkl`, and formats whose size varies. There, a writer that is killed after N bytes and one that closes its file after N bytes leave the same file and times.
Waiting for every such file was rejected: a job that writes in place, as 0.3.0 allows, would lose all of its checkpoints to rotation. `watch` says that it could not check the file, and pushes it again if it changes.

## Cost

If a job continues a series with a smaller model or shard that is neither a pickle nor a NumPy array, the first file of that size goes to `STREAM.late`. The state file records sizes, and has version 4.

## Test

`test_truncated_hdf5_numpy_and_message_pack_files_are_not_pushed` and `test_short_file_of_an_unknown_format_becomes_latest_only_if_its_size_repeats`. For the rest,
`test_file_in_an_unknown_format_is_not_pushed_after_its_writer_crashed`, which is expected to fail.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.

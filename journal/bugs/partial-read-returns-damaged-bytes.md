# A partial read through `obt://` returned damaged bytes

Found by a model that tested the manual's caveats.

**How it showed.** `dcp.load()` of only the model, from a checkpoint with optimizer state, returned a damaged weight without an error. A failed
`get()` also left damaged bytes in place of the local file.

**Cause.** A file was verified only once nine tenths of it had been read.

**Fix.** Every read is verified before it returns; [member-reads.md](../member-reads.md#verifying-what-obt-reads) has the design. `get()` replaces its
destination only afterwards.

**Cost.** A partial read first fetches the whole member. `torch.load` of 256 MiB took 0.54 s instead of 0.23 s, and a copy 0.30 s instead of 0.45 s.

**Test.** `test_no_read_returns_a_damaged_byte` in `tests/python/test_filesystem.py`. An older test asserted that the start of a damaged file could be
read; that assertion is gone.

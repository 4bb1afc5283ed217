# One unusable stream directory stopped all streams of its node

Found by the `custody` and `guards` testers, models, at the start of the round.

**How it showed.** With `objects/NODE/STREAM` on another file system, or an inbox directory that the node may not write to, no stream advanced and
`abandon` had no effect (`unwritable_stream_blocks_node`, `inbox_directory_of_job_blocks_all_pulls`).

**Cause.** The rename threw after the intent was written, so the batch never committed.

**Fix.** After two failed renames the staged object is discarded, and the commit omits that stream. Until an empty directory `.obt-probe` can be
renamed into the stream's directory, staging fails at once with the cause, so that 40 GB are not staged again and again. A full store still keeps its
staged objects.

**Cost.** The file is staged a second time.

**Test.** `ExposureTest.StreamDirectoryThatRefusesRenamesBlocksOnlyItsStream`.

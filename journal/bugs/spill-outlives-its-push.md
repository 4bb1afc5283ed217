# Spilled ranges that outlive their push

**A chunk stayed without a problem** (seed 5559). A gateway released a push, and was killed before it had removed the chunks. A consumer then took the file. Keeping the chunks was right, because they were the last copy of an absent file,
but nothing said so. The first guess, an uncommitted spill record, was wrong. A durable intent to remove them was rejected, because a restore could make it delete a last copy. The cleaner now passes such pushes to
`ReleaseGate`, which lists `release_blocked` with its remedy. The test is the history `orphaned_chunk_of_taken_file`.

**A false `data_corrupted`.** A gateway removes the chunks of a decided push for a silent one. If that one returned and read a chunk before the log, it counted the absent ranges as corrupt. It now reads the log first, and counts them
only for a pending push. No simulated history showed it, because the log's poll always came first; `test_spill_that_another_gateway_has_removed_is_no_corruption` forces the order with a proxy.

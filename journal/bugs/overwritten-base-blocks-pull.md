# A delta pull waited for storage on an empty inbox

Found by the `pulls` tester, a model, at the start of the round: `overwritten_base_blocks_pull`, and a lead about the size limit.

**How it showed.** A job overwrote and deleted the old model. The pull of the new one then stayed `queued` for storage, with nothing left to delete.

**Cause.** The node kept its link to the overwritten file beside the copy that it had fetched. Separately, a reservation covered the larger of file
and payload, but the refusal compared only the file, so a file just below the limit could wait for ever.

**Fix.** The link is removed once a fetched copy exists. The refusal and the reservation use one size.

**Cost.** None.

**Tests.** `test_overwritten_base_takes_no_storage_beside_its_fetched_copy` and `RefusesAPayloadThatExceedsTheLimitAlthoughItsFileFits`.

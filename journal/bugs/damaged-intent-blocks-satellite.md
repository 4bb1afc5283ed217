# A damaged intent blocked its satellite, and `archive accept` did not help

Found by a model that tested disk faults.

**How it showed.** A gateway stopped between a batch's intent and its commit, and that intent had a flipped bit or a bad sector. Every stream of the satellite
waited, also after `accept`.

**Cause.** An epoch's survey looked only at commits, so the log still ended at that batch.

**Fix.** The survey counts a damaged open intent as a lost batch, and the problem names `obt archive accept`. Its transfers are then published again. An
automatic empty commit was rejected: the batch may have exposed files, and its author may be paused, which is what an epoch exists to settle. Reporting it as a
rollback would have stopped every other satellite too.

**Cost.** `accept` reads one more key for each satellite. The satellite waits for the operator.

**Test.** `test_file_of_the_store_in_an_interrupted_batch`.

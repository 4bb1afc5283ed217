# One large base kept the others hard-linked

Found by the `outcomes` tester, a model (`large_base_blocks_unsharing`). After an upgrade, a base of 2 MB still [shared its blocks](upgraded-base-shares-blocks.md).

**Cause.** The job always retried the first stream.

**Fix.** The streams take turns.

**Test.** `test_base_that_cannot_be_copied_does_not_delay_the_others`.

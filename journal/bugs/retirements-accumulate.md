# Retirement records accumulated under steady replacement

Found by a stress test that a model wrote: it replaced one shard every 4 s.

**How it showed.** The content of earlier replacements was collected, but no record below `shards/retirements/` was ever removed.

**Cause.** A pass removed those records only if it had no candidates at all, and each new replacement gave it some.

**Fix.** A record goes in the pass that has swept what the previous scan found for it. One record stays while there are candidates, because only a record makes a
restarted collector scan.

**Test.** `RemovesRetirementsWhileAnotherShardIsReplacedBeforeEachPass`.

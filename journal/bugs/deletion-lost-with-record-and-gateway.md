# A deleted file returns after the loss of its record and of the gateway's disk

**Open.** Found by a sweep of simulator seeds (1077054266 on 4751058, and 1079009876 on 76d84e2), and traced by a model.

**How it shows.** A push is published and pruned before its orbital node hears of the publication. The deletion's record is then damaged, and the only gateway
loses its disk. After `obt archive accept` the gateway lists `file_missing`, and the node sends the file again. Without either fault, 40 of 40 timings pass.

**Cause.** Only that record and the gateway's catalog knew of the deletion, which is the limit `forgotten_fact`. A gateway that keeps its disk
[logs it again](deletion-forgotten-with-its-record.md).

**Why it is not fixed.** Suppose that the damaged record had deleted another absent file, and the store had lost this one. Every node would see the same, and the
node's copy would have to be published. So `obt` keeps the data. Repeat `obt rm` or `obt prune`.

**Test.** `OpenHistoryTest.LossOfADeletionRecordAndItsGatewayKeepsPromises`. It was an expected failure until the log became the only source of deletions, and the checker
excused this case: see [final-deletions.md](../final-deletions.md).

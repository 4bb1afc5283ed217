# A gateway that restarted without its store released the copies of a lost file

Found by a sweep of simulator seeds (71019406), and traced by a model.

**How it showed.** A restore loses a file whose node has not heard of its publication. The operator runs `obt archive accept`, and the gateway restarts
before it has logged that loss, while the store is unmounted or unreachable. It then called the push `visible`, so stations deleted their copies; the node
would have too, in a contact. In this seed the gateway was wiped next, the stations refused the push as released, and it was never confirmed.

**Cause.** A gateway releases nothing until it has recovered the current epoch. But it takes that epoch from the store, so without a store it was 0, which counts as recovered.

**Fix.** It compares with the newest epoch on its own disk.

**Cost.** Such a gateway confirms no transfer until its store returns.

**Test.** The history `restart_without_store_during_recovery`.

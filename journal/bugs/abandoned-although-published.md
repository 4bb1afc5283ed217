# An intact file was `abandoned` at the gateway and `failed` at its node

Found by a sweep of simulator seeds, and traced by the `seeds` tester, a model.

**How it showed.** A rolled-back gateway logged an abandonment just before it noticed that records were lost (seed 7037736).

**Cause.** The comparison with the node's report accepted any final status.

**Fix.** After `obt archive accept`, a publication that the node reports replaces an abandonment if its file exists.

**Cost.** In such an epoch, a node sends the statuses of each page that has an abandonment.

**Test.** The history `abandonment_before_noticed_record_loss`.

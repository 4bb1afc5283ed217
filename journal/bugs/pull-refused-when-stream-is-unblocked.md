# A pull was refused as blocked when its stream was unblocked

Found by the `fleet` tester, a model.

**How it showed.** A pull with `--if-infeasible refuse` waited behind one whose shard was missing. When that shard was put, the pull was refused because "a
waiting or failed transfer blocks" its stream. No release had this.

**Cause.** The pull is admitted in the callback that gives its predecessor a size. Admission read the set of blocked transfers, which changed only with the
predecessor's next published status, up to 100 ms later.

**Fix.** Admission, of pushes too, describes the blocking transfers again before it refuses.

**Cost.** None.

**Test.** `test_deadline_of_a_pull_is_admitted_when_its_stream_is_unblocked`.

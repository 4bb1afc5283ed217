# The job's group could read every stream's pending data

Found by the `guards` tester, a model, at the start of the round: `job_reads_and_locks_custody_data`.

**How it showed.** A member of the group `obt` read another team's push from `payload/`, and blocked the catalog with a read lock on `catalog.sqlite-shm`.

**Cause.** The node removed only the group's write permission.

**Fix.** Every child of the data directory except `inbox/` is private to its owner. The node applies that at each start, which covers existing
directories, and creates new children that way, including the catalog. A stricter umask would not do: a pulled or published file is a hard link to its
payload file, which must therefore stay readable.

**Cost.** A backup of a data directory must run as the node's user or as root.

**Test.** `test_group_can_read_only_the_inbox` in `tests/system/test_inbox_isolation.py`.

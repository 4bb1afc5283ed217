# The node followed a job's symbolic links in the inbox

Found by the `guards` tester, a model, at the start of the round: `inbox_link_discloses_node_keys`, `inbox_link_deletes_custody_data` and
`inbox_link_stops_freeing_of_space`.

**How it showed.** A job replaced a pulled file by a link to `api_token` and downloaded it. It replaced a sequence directory by a link to the data
directory, and `obt rm` deleted `payload/`. One link that the node could not resolve stopped every deletion from freeing space.

**Cause.** The inbox is writable by the job's group, and the node passed whole paths below it to the kernel. The recount dropped a batch of 1,024
results for one error.

**Fix.** `PosixFileSystem` knows the untrusted directories `inbox/`, `staging/` and `bases/inbox/`. Below them it walks with `openat` and `O_NOFOLLOW`, and
runs each call relative to the last descriptor, so no rename can redirect it. `staging/` is included because a job can keep a descriptor of a
directory that `rm` moves there, and `bases/inbox/` because `linkat` duplicates a link. Only regular files are opened or linked. The recount
handles each file's error by itself, and a link takes no storage.

A separate confined `FileSystem` object was rejected: publication renames and links between the inbox and the rest of the data directory, and each of
the six readers of the inbox would have had to choose the right object. `openat2` was rejected because qemu may lack it.

**Cost.** Three more system calls for each directory level of an inbox path. `inbox/STREAM` can no longer be a link; `inbox` itself can.

**Tests.** `tests/base/platform/untrusted_directory_test.cpp`, `tests/system/test_inbox_isolation.py`.

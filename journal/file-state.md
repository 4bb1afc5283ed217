# One function reads a file's state from the store

**Problem.** A gateway told holders to drop a push because its catalog said `visible`, published a copy again because the catalog said missing, and removed a path because the catalog knew no other push there.
Each fix had added a condition under which the catalog might be stale, and five known issues remained. A satellite dropped the last copy of a file that the store had truncated to one byte.

**Decision.** `PublishedFiles::read_file_states()` verifies this process's receipts, reads the push's log and the deletions to their ends, and reads the object's last byte. `ReleaseGate` calls it for releases
and republications, `SpillCleaner` for spilled copies, and `create_deletion_record()` and `omit_needed_paths()` are those for removals. The catalog is then only an index of logs that have just been checked.

| Question | Options | Chosen |
|---|---|---|
| Custody replies are composed on the loop, and the read blocks. | Cache each push's state for long; never answer at once; delay the reply. | A query about a decided push waits up to 500 ms for a new read. A late result goes out as a final notice. A cache would be the old bug. |
| What says "neither release nor resend" to a node of 0.4.0? | A new flag; omit the holding; a holding without an id. | A holding without an id. Holdings have a fixed layout, so a flag is impossible. The auditor counts holdings against its window, so by reading, omissions would stall its audits for 3 s at a time. |
| With no answer, the satellite defers the notices of the stream's later files. | Accept that; claim the segments. | For an absent or damaged file the gateway claims every segment as evicted. That needs no repair and counts as no copy, so the satellite evicts nothing for it. A plain claim would count as a second copy. |
| Should an absent file be published again at once? | Yes; only after `archive accept`. | Only then. A consumer that takes files would otherwise receive them twice. |
| Does each publication cost a read? | | No. The gateway's own commit counts, and signals to ground nodes may repeat a result for 1 s. A query always reads again. |

The deletions are read after the object, because a deletion is recorded before its removal. In the other order, a concurrent `rm` would look like a loss.

**Cost.** For each batch of queried pushes: two receipts, the ends of two logs, and one request for each file. A deletion makes the same requests. This was not timed. A consumer that takes files must run `prune --vanished`,
or satellites that were out of contact keep their copies. The simulator's `pruned_files` fault is such a consumer: 4 stored histories and 6 groups of random seeds stalled until its operator ran that remedy.

**Also found.** A gateway that was not the owner dropped even a complete copy of a missing file. It now publishes it.

**Limits.** A file that is lost between the read and the notice's arrival is lost like any visible file. 

**A lead that is no bug.** Predecessors were first seen visible 4 s after `abandon --predecessors` was acknowledged, with a starved store. The command is acknowledged once it is logged, and the publication log then decides
between it and a batch that is already open. That is by reading; the run was not repeated. The manual now says so.

**Tests.** `FileStateTest` crosses the store's faults with release, `rm`, an interrupted `rm` and `prune`. `test_file_states.py` crosses them with a running, paused and restarted gateway, and checks the satellite's copy and repairs.

**Found by a later tester.** Under concurrent `prune` and gateway pauses, `verify` and `prune --vanished` named files that the other gateway had deleted. No file was lost.
The scan for vanished files read the deletions only before the objects, and a deletion did not apply to an outcome that the catalog had yet to write. Both are fixed.
The length check misses a directory's member that is truncated within its last 512-byte block, because the tar archive keeps its length.

## Damage that keeps the length

A satellite usually asks about a push in its next contact, so that query is the main path, and a hash of 40 GB would add half a minute to it.

| Option, on paper | Verdict |
|---|---|
| Hash before each release | It reads the archive twice. |
| Hash samples | It misses almost any small damage. |
| Compare modification times with the publication's time | A clock would decide, and `cp -p` sets any time. |
| An extended attribute or a record beside each object | One more write and sync for each file. |
| The ETag of the completed upload | The commit must follow from the intent, which precedes the completion. |
| **The fingerprint of the staged object in the decision; on S3, the upload's `x-amz-meta-sha256`** | Chosen. Staging already took sizes and modification times before its read-back, so it costs 9 bytes in each decision, and one `stat` for each member or one HEAD. |

A mismatch proves nothing, because a restore changes every time. So it only causes a hash, in a job of its own, whose result is kept for that fingerprint: a blocked file is read every 5 s, and hashed once.
That also replaced the special case for shared paths. A deletion now inspects an object only if another push has its path.

Sizes and modification times missed `cp -p`. Inode numbers and birth times caught a replacement, but no write in place, so the fingerprint now has the change time, which no program can set. It had been rejected because
renames and links change it. But an exposure renames the file's directory, not the file, so only a payload that is linked from the data directory is affected: dropping that link costs one hash, if a release or `prune` asks later.

What remains is damage that no write caused, such as a bad sector, and a tool that rewrites an S3 object with its old metadata. Only reading finds those, and they are as likely a minute after the release.

The first unit test passed an overwritten file: the simulated disk counted writes for each file, so two files had equal stamps. Its stamps now differ, as real times do.

## `rm` during a republication

Confirmed with a proxy that holds the completion of the upload. The deletion of a missing file names no key, and looked for the object only once. Now the gateway that publishes a file again reads the deletions after
its commit, so whichever is second removes the object. If it crashes in between, the object stays, and `verify` names it. Any gateway could finish that, but a replayed commit would then remove a file that a user has copied back.

# The newest checkpoint wins

**Problem.** Under a backlog the archive had step 1,100 while the job was at step 3,000, and the full node refused new checkpoints.

`--keep-latest` must both free the stale pushes' space for the new one and take effect in one step with it. These conflict while the
upload runs. The options were compared by analysis:

| Option | Result |
|---|---|
| Abandon when the upload begins | A killed job leaves no queued checkpoint at all, and it may have deleted the sources. |
| Abandon at the commit | A full node refuses the upload, which is the original fault. |
| Abandon at the commit, and let the upload exceed `storage_bytes` by the stale bytes (chosen) | Atomic. If the disk itself lacks the space, the oldest stale pushes are abandoned first, only as many as are needed. |

At first a full disk could also cost the newest queued push, so a failed upload left no checkpoint at all. That push now always stays.
The price: a disk without room for it and the upload refuses the upload, which is visible and loses nothing.

**What "started" means.** The first rule was "any byte was sent". But a node sends blind in every planned pass, so during an outage every
checkpoint would have started, and the node would have filled again. Ignoring blind sends altogether lets nothing land over a link that
has lost only its uplink. So the oldest push that was sent blind counts as started, and the others do not.

After a restart the node cannot know that the archive lacks a push, so the archive decides its outcome. Its payload is freed at once
regardless: waiting for the next contact would have refused the new push.

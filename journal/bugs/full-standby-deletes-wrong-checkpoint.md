# A full standby deleted its only good checkpoint, or none

**Found by** a model that tested the core.

**How it showed.** After `rm` of the newest checkpoint, it deleted the previous one to make room for a restore of that same file. After its rename it deleted nothing, and waited for storage.

**Cause.** The pruner ranked by arrival alone, and listed only the files of its current name.

**Fix.** It lists the stream under every name. For a waiting pull it keeps a copy of that pull's content first, deletes checkpoints that the archive has withdrawn before older ones, and hashes the file that it keeps. My first version read the content from the pull's status, which lags, and never pruned; an existing test showed that.

**Cost.** A full standby hashes one checkpoint for each restore.

**Test.** `test_full_standby_deletes_the_least_useful_checkpoint`.

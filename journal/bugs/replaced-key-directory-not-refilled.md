# A running node did not refill a replaced key directory

**Found by** a model that tested the fixes for changes of the fleet.

**How it showed.** After the directory was delivered again, `fleet_state` stayed absent. A later disk loss locked the node out.

**Cause.** Each process read the files once.

**Fix.** SIGHUP reads them again, merges them, and writes what they lack. Without SIGHUP, that happens at the next start.

**Cost.** One read of the document for each reload.

**Test.** `ReloadRefillsAReplacedKeyDirectoryAlsoDuringASynchronization`.

# A rotation by files revived retired keys, and locked out a decommissioned satellite

**Found by** a model that tested changes of the fleet.

**How it showed.** After `keygen --rotate`, nodes accepted the keys that `fleet apply --rotate` had retired. And its steps did not wait for a decommissioned satellite, which may return.

**Cause.** The editor took every issued key off the retired list, and the check skipped every node that was out of service.

**Fix.** Only the new active key leaves that list. The check waits for a satellite unless it is removed or the step is forced.

**Cost.** That wait.

**Test.** `RotationByFilesReinstatesNoRetiredKey`, and `test_access.py`, which used to require the skip.

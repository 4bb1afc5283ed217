# The printed remedy replaced the key of a running satellite

**Found by** a model that tested changes of the fleet.

**How it showed.** With a backup of `keys/` that predated a satellite, `fleet apply` advised `keygen`, and then announced the new key.

**Cause.** Any unknown key counted as a deliberate replacement.

**Fix.** A member whose secret the directory lacks keeps its key, so no remedy is needed. A replacement needs `--replace-key NAME`. I first meant to infer
the intent from the directory's own copy of the document. That fails after one apply has updated the copy, and for a directory that was deleted by accident.

**Cost.** One more argument in the procedure for a stolen key.

**Test.** `test_replaced_key_locks_out_whoever_has_the_old_one` and `MemberKeepsItsKeyIfTheKeyDirectoryLacksIt`.

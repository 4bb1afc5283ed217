# Another program's tar crossed the uplink again although it was in the inbox

Found by the `core` tester, a model.

**Symptom.** Two pulls of one directory of 4 MB sent it twice.

**Cause.** The local copy packed the directory without its stored layout, so its SHA-256 differed and the node fetched the payload.

**Fix.** It reads the directory through the inbox's store.

**Cost.** None.

**Tests.** `test_inbox_directory_is_copied_for_a_second_pull` in `tests/system/test_foreign_tar.py`.

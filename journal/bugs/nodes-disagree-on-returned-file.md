# Nodes kept different outcomes for a file that returned after a restore

Found by the `operator` tester, a model.

**Symptom.** A missing file was copied back and then deleted with `rm`. A gateway or satellite that had not seen it return said `abandoned`. If a
second restore undid an abandonment, the satellite stayed `abandoned`.

**Cause.** No log records a return, and missing plus deleted is reported as abandoned. The satellite listed only its failed and visible files for
comparison.

**Fix.** A deletion record has keys only for files that were not missing, so it proves the return. The catalog keeps those ids in the table
`removals`, whichever log it reads first. The satellite also lists its abandoned missing files, and the gateway corrects those that differ.

**Cost.** One more catalog row for each deleted file, and a field of `OutcomeList` that 0.3.0 ignores. A satellite of 0.3.0 is corrected after its
upgrade.

**Tests.** `test_deletion_of_a_returned_file_is_no_abandonment` and `test_second_restore_undoes_an_abandonment_in_orbit` in
`tests/system/test_store_restore.py`.

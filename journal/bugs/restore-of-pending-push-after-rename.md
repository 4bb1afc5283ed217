# The restore of a pending push is refused after a rename

Open. Found by the `losses` tester, a model. A regression: 0.3.0 passes the test.

**How it showed.** A stream had three files, its node was renamed to sat-09, and a fourth push was pending. `obt pull
objects/sat-09/s/4` failed with "names no push", and the push then got number 4.

**Cause.** `compute_sequence_limit` counts only the pushes of the new name, although the sequence continues from the
former name.

**Proposed fix.** Compute the limit from the stream's last sequence number under all names of the node, as publication
does.

**Test.** `test_restore_waits_for_the_first_push_after_a_rename` in `test_renames.py`, an expected failure.

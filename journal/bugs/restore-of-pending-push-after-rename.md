# The restore of a pending push was refused after a rename

Found by the `losses` tester, a model. 0.3.0 does not have it.

**How it showed.** A stream had three files, its node was renamed to sat-09, and a fourth push was pending. `obt pull
objects/sat-09/s/4` failed with "names no push", and the push then got number 4.

**Cause.** The gateway counted only the pushes of the new name, although the sequence continues from the former name.

**Fix.** If those do not reach the number, it adds the pushes that the node's id has under other names.

**Cost.** A refusal reads up to 1,000 statuses of each node that has a stream of that name.

**Test.** `test_restore_waits_for_the_first_push_after_a_rename` in `test_renames.py`.

# A mirror that was attached again was complete without its files

Found by a model that tested the mirror.

**How it showed.** A mirror lost a file and a payload, and was detached and attached again. A promotion then lost both.

**Cause.** The first copy continued from the earlier attachment's cursor.

**Fix.** An attachment removes that cursor, so the first copy is a scrub.

**Cost.** It reads whatever that store already has.

**Test.** `test_mirror_trust.py::test_mirror_without_a_problem_has_everything_again`.

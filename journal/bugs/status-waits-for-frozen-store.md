# `status ID` and `wait` failed while the store was frozen

Found by the `outcomes` tester, a model (`status_hangs_with_store`). `wait` called a visible push unknown.

**Cause.** The check of the file's existence had no timeout of its own.

**Fix.** After 1.5 s the status says that the existence was not checked.

**Test.** `test_status_of_a_visible_push_does_not_wait_for_a_frozen_store`.

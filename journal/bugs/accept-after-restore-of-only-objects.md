# The manual's steps for a restore of only `objects/` failed

Found by the `operator` tester, a model. Release 0.3.0 has it too.

**How it showed.** The manual said to run `obt archive accept`, which refused with `store_empty`.

**Cause.** The manual was wrong. Such a store has no identity, so an archive node cannot tell it from a wrong location. The error already named the missing steps.

**Fix.** The manual gives the steps for a lost archive for this case too: remove the id, format, and accept.

**Test.** `test_store_with_only_objects_is_formatted_and_accepted` runs those steps. It passed before, because the code is unchanged.

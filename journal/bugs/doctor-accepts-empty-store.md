# `doctor` accepted an empty store

Found by the `fleet` tester, a model, at the start of the round.

**How it showed.** For a stopped gateway, a bare mount point was "ok". The gateway then listed `store_empty`.

**Cause.** The check did not read the archive's identity.

**Fix.** It fails for a directory or bucket without an identity, or with another archive's.

**Cost.** None.

**Test.** `test_doctor_rejects_an_empty_or_foreign_store_of_a_stopped_gateway`.

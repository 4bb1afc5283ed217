# A backup omitted every file of a node with a space in its name

Found by the `backup` tester, a model, at the start of the round (`backup_omits_node_with_space_in_name`).

**Symptom.** With a node named `Cerulean 2` or `Björk-3`, `archive copy` exited with 0 and copied neither its files nor its log. Its
receipts were rejected too.

**Cause.** `is_log_key` accepted only printable ASCII without spaces, which is narrower than `validate_node_name`.

**Fix.** It now rejects only slashes, control characters and a leading dot. The copy also lists `objects/`, so no predicate on logs can hide
a file.

**Cost.** None.

**Tests.** `LogKeyTest.AcceptsEveryValidNodeName`; `test_backup_has_the_files_and_log_of_any_node_name` in
tests/system/test_backup_rules.py.

# A renamed satellite reported a wrong `path`

Found by the `operator` tester, a model, with no fault. Release 0.3.0 has it too.

**How it showed.** A satellite restarted with its new name before the archive node. Its next push was in `objects/OLD/`, but it reported `objects/NEW/` permanently.
After a swap of names that was another satellite's file. The opposite order had the same effect, and so had an outcome that first arrived after the rename.

**Cause.** The satellite formatted the path from its own name.

**Fix.** It uses the name of the log in the final notice's receipt. If the file was published under another name than that, the notice has it in the new field `node_name`.

**Cost.** One optional field, which is sent only after a rename. A satellite on 0.3.0 ignores it. Statuses that are already stored keep their path.

**Tests.** `test_path_in_orbit_has_the_node_name_of_the_publishing_gateway` and `test_outcome_that_arrives_after_a_rename_has_the_former_name`.

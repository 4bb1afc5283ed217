# The working directory changed a selector

Found by a model that tested the commands. In `objects/sat-01`, `retention set sat-01` made a rule for a stream of that name.

**Cause.** A path relative to the working directory came first, even one that did not exist.

**Fix.** It counts only if it starts with a dot component, or with an existing entry that is no node or stream.

**Cost.** None.

**Tests.** `test_printed_selector_selects_its_row_in_every_working_directory`.

# A renamed node started without its pending pushes

Found by the `operator` tester, a model, with no fault. Release 0.3.0 has it too.

**How it showed.** A satellite without a `data_directory` setting was renamed as the manual said. It started on an empty directory, and listed only `disk_replaced`.
Its accepted push was unknown to every node, and the next one took its sequence number.

**Cause.** The default is `data/NAME`, and the manual did not say to rename it.

**Fix.** A node refuses to start if its `data/NAME` does not exist while a directory beside it has its id, and names that directory. It does not adopt it, because
it may be a backup. The manual has the step.

**Cost.** To start a node afresh beside its old directory, the operator must create the new one.

**Tests.** `test_renamed_node_does_not_start_without_its_default_data_directory` and `test_node_starts_on_an_empty_data_directory_beside_its_old_one`.

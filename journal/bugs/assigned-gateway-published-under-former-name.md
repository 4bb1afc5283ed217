# A gateway that had a satellite's log published under its former name

**Found by** a model that tested the fixes for changes of the fleet.

**How it showed.** The rename was applied at a gateway that reached only the store. Another one then published under the old name.

**Cause.** It read the store's document only before it took a log.

**Fix.** It also reads it before each batch that links a chain, because a node takes a new name only at its start. A gateway that has never had a document skips that read.

**Cost.** One listing for each start of a satellite.

**Test.** `test_gateway_with_the_log_publishes_under_no_name_that_the_store_has_replaced`.

# A gateway took expired records for the end of a log

Found by a sweep of simulator seeds (64002466), and traced by a model.

**How it showed.** A gateway read a node's empty log and was cut off. The other gateways wrote records, of which the first five expired. It never read
that log further, reported no loss, and listed an abandoned push as `failed` for good.

**Cause.** A reader searches for later records only once. After that it relies on its last record, and an empty log has none. The other nodes'
receipts matched the store, so they raised no alarm.

**Fix.** A missing record before a verified receipt is a gap, so the gateway reports `store_rolled_back`.

**Cost.** None.

**Test.** `RecordLogTest.VerifiedReceiptShowsAGapToAReaderThatHadFoundTheEnd`, and the history `records_expire_before_gateway_reads_them`.

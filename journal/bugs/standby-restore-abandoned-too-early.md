# The keeper abandoned restores that were under way

**Found by** models that tested the core and long runs.

**How it showed.** A restarted gateway abandoned a restore with half of its bytes in orbit. With an encoder slower than the job, none of 18 checkpoints arrived.

**Cause.** `custody_bytes == 0` counted as not begun, but it is also 0 during encoding and before the first report.

**Fix.** An order is replaced only if it is encoded, is known to have no bytes in orbit, waits for a link or storage, and has an encoded successor. See [the design](../standby-orders.md).

**Cost.** After a restart, an absent standby first gets the older checkpoint.

**Test.** `test_restarted_gateway_keeps_an_order_whose_progress_it_does_not_know`. `test_s3_outages.py` has the slow encoder.

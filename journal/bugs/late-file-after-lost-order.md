# A lost disk's file counted as the newest after a loss of records

Found by a model that read the stated limits. A satellite lost two disks, and the store and the gateway lost the records that ordered them. Files of the first disk then followed that of the second,
and `prune --keep 1` deleted the newest.

**Cause.** The stream's cursor was in a chain without a link, and any linked chain could follow it as if that were proven.

**Fix.** From there until it reaches the node's newest chain, the cursor marks files as [unproven](../unproven-order.md). It cannot tell if the late disk's chain is itself the newest, as for a
decommissioned node.

**Cost.** After such a loss, `latest` can be an error until the next push.

**Tests.** `test_late_files_displace_no_newer_one_after_the_order_of_the_disks_is_lost`.

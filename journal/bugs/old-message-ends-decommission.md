# An old message ended the decommission of a destroyed station

Found by a sweep of simulator seeds, and traced by the `seeds` tester, a model.

**How it showed.** A stream waited for that station for good (seed 7337214).

**Cause.** A resumed gateway read the message from its socket just after the command.

**Fix.** A gateway ignores a node for 1 s after it learns of its decommission, and then asks it for a status. A node in contact never counts as
decommissioned, as before.

**Cost.** A live node's return is logged 1 s later.

**Test.** The history `decommission_cancelled_by_queued_packet`.

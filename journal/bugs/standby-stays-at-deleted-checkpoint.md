# A standby did not return to the previous checkpoint

**Found by** models that tested the core, the links and recorded histories.

**How it showed.** It stayed behind after 32 deletions, after the clock was set back, and if the keeper had itself abandoned the restore of that checkpoint. A standby that was removed, emptied and set again got nothing.

**Cause.** The key of the earlier restore answered the new request, unless 32 recent pulls with ascending ids proved it superseded.

**Fix.** Numbered orders. See [the design](../standby-orders.md).

**Cost.** None.

**Test.** `test_standbys.py`: the tests of deletions, of an absent standby, and of one that is set again.

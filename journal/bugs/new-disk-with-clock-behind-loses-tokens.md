# A new disk whose clock was behind loses its tokens

Open. Found by the `losses` tester, a model. A regression: 0.3.0 passes the test.

**How it showed.** A satellite first started on a new disk with its clock before the creation time of the former disk. A
token was created, and the node restarted before its first contact. That contact revoked the token. Without the restart
it stays valid.

**Cause.** `DiskHistory::precedes_disk` compares the creation times before it considers `is_unchecked`, so the new disk
counts as an image of an older one.

**Proposed fix.** Order disks without their clocks, for example by a generation number that a witness confirms. Testing
`is_unchecked` first is not enough: an image from before a disk's first contact must still lose its tokens.

**Test.** `test_token_of_a_new_disk_stays_valid_if_its_clock_was_behind` in `test_revocation.py`, an expected failure.

# A lost file that returned never reached the mirror

Found by a model that tested the operator's tools.

**How it showed.** After a restore, a file returned from its satellite's base or by hand. It was `visible`, no problem was listed, and a promotion lost it.

**Cause.** The log records the loss of a file, but not its return, and the mirror follows the log.

**Fix.** A gateway remembers the files that its logs name as lost, and copies each one that has returned. The first comparison after an outage did not cover this, because nothing interrupts the mirror.

**Cost.** One check of the primary every 2 s while a file is lost. A returned file is visible for about that long before it is mirrored.

**Test.** `test_mirror_trust.py::test_lost_file_delays_no_first_copy_and_is_mirrored_when_it_returns`.

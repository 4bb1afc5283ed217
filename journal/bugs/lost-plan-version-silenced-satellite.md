# A satellite ignored plans after the ground had lost their version

**Found by** a model that read the journal.

**How it showed.** After the loss of the store and of every ground disk, the versions began again. A satellite that transmits reports its higher one, but one with
`transmit = "planned"` cannot.

**Cause.** Only disks and the store had the version.

**Fix.** The gateway that loads a plan records the version in its key directory. A clock would also have given a higher one, but must not order plans.

**Cost.** One synced file for each load. It does not help if that directory is lost too, or if another gateway takes the next load.

**Test.** `test_fleet_outdated_nodes.py`.

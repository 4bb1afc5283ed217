# A station's release outlasted its receipt

**Symptom.** Seed 98000103, with faults of the store: a push stayed "in custody on the ground" forever, although its satellite had a copy.

**Cause.** A final notice makes a station drop its copy, remember the push as released, and keep the notice's receipt. The first two went into the next commit, but the receipts were stored
20 ms later, to save writes. A kill in between left the release without the only evidence of the store's position. When the store and the only gateway were then rolled back together, no node
noticed, so no epoch began, and only a new epoch ends a station's releases. The station answered every audit with "released", and the satellite never sent the push again.

A sweep of the kill's time in steps of 5 ms found the window: 2.055 to 2.075 s in `station_killed_after_release_before_rollback.history`. It needs other traffic at the station, which causes the commit.

**Fix.** The release of a push stores the receipts in the same commit. That is one record of at most 64 receipts for each batch that a gateway publishes.

**Rejected.** Ending a release when a gateway does not know the push would have published it again, but the rollback would have stayed unnoticed, and its sequence number could have gone to another file.

# After a restart, `--keep-latest` abandoned a push that was half sent

Found by a model that checked a record of requests. The push had 10.7 of 24 MB at the archive, from a pass without an uplink.

**Cause.** Ranges without an answer are only in memory.

**Fix.** The push's record stores that it was sent blind. In an open contact, the station's first claim is stored instead, so a kill between a push's first byte and that claim can still let it be superseded.

**A rejected version** also saved the record at the first byte of an open contact. That only shortens the window to the 100 ms of a checkpoint, and costs a write for every push.

**Cost.** One more save of the record. After a restart such a push stays even if no station got it, unless the node needs the room.

**Tests.** `test_blind_pushes_survive_a_restart_and_a_refused_push`.

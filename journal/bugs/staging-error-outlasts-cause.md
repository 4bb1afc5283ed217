# `publication_blocked` outlasted a full disk

Known from the journal, and listed by a model that read it at the start of the round.

**How it showed.** In seed 1002121999 the problem stayed for 119 s after the disk had space. Seeds 2501998 and 2731600 were listed with it, for a
station that was "silent" and an `archive_unreachable` in a new pass. Both lose 10% of their ground packets throughout, which can close a ground
contact, so those reasons were probably true. Their histories now pass, with no change aimed at them.

**Cause.** Only a successful staging cleared the error, and the push lacked part of its payload.

**Fix.** The error of an incomplete payload ends when its retry is due.

**Cost.** While the cause lasts, the problem of such a push is absent during each retry.

**Test.** The history `staging_error_of_incomplete_payload`.

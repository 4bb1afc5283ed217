# The spilled chunks of a push that no node knows are never deleted (open)

Found by seed 61002390 of the simulator. A model that read the checker's changes rejected an exemption for it.

**Cause.** `remove_final_chunks` deletes only the chunks of a transfer with a final status. No data is lost, but the space is never freed, and the chunks
cause a listing each minute. No fix was tried. The checker still excuses the leak if the orbital node and a gateway have both lost their disks.

**Test.** `OpenHistoryTest.KnownIssueSpilledChunksOfAForgottenPushStay` expects the failure.

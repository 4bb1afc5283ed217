# Only the owning gateway listed a failed push that had no manifest

Found by the `core` tester (a model).

**How it showed.** After an orbital disk loss, the owner listed such pushes as `failed`, and the other gateway listed none of them.

**Cause.** An audit took the owner's `manifest_revision` of 0 for an unknown transfer, and erased the mirrored status.

**Fix.** The owner answers such an audit with the status too. The mirror erases a push without content only after two audits without one.

**Cost.** Such a push that the owner has really lost stays listed for one more audit.

**Test.** `MirrorHistoryTest.EachGatewayListsAFailedPushWithoutAManifest`.

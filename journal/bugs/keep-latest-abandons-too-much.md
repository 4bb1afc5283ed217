# `--keep-latest` abandoned pushes that it should have kept

Found by the `recovery` and `custody` testers, models, at the start of the round.

**How it showed.** On a full disk, accepted pushes were superseded by an upload that then failed (`keep_latest_abandons_for_failed_upload`). After a
pass without an uplink, a push of which the ground had 70% was superseded (`keep_latest_abandons_started_push`).

**Cause.** The first was by design, to make room. For the second, only the oldest push that was sent blind counted as started.

**Fix.** Nothing is abandoned before the new push is accepted. A push that was sent blind stays unless the node would lack room for two more pushes of
the new one's size. Keeping it even then would fill the node during an outage, when each checkpoint is sent blind and none has crossed a link; the
node cannot tell the two cases apart.

**Cost.** A disk without room for the upload refuses it, until the user abandons something. After an outage, more stale checkpoints are queued until
the next push.

**Test.** `test_full_disk_refuses_an_upload_and_abandons_nothing` and `test_pushes_that_were_sent_without_an_uplink_stay`.

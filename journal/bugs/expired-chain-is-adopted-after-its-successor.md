# Two pushes waited for each other after their log's first records had expired

Found by a sweep of simulator seeds (71014244), and traced by a model.

**How it showed.** A node restarts twice, and the records that link its first two chains expire. After `obt archive accept` the first chain was adopted behind
the third. A push of each then waited for the other as its predecessor, without end.

**Cause.** The gateway infers lost ordinals from the order of the disk's chains. The node had closed the second chain while the first was undecided, and so
reported the second first. The ordinal before the third chain's was taken, so the first got none.

**Fix.** A node [now keeps that order](push-of-current-disk-is-recovered.md). For a node of 0.3.0, and the lists that it has stored, the gateway skips the
ordinals of the disk's own chains.

**Cost.** None.

**Tests.** `ChainPlannerTest.ExpiredOrdinalsAreRestoredBehindAChainThatWasClosedEarly`, and the history `expired_ordinal_behind_closed_chain`.

# Deletion records were overwritten, repeated, or left a version behind

Found by the `s3` tester (`concurrent_rm_overwrites_deletion_record`, and a lead) and the `stores` tester (`lost_response_leaves_noncurrent_version`), both models.

**Symptoms.** Under a policy that denies `If-Match`, two `rm` commands left one record, and publication stopped with `store_rolled_back`. After a lost
response, `rm` logged its deletion twice, or could refuse it although it had taken effect, and a versioned bucket kept a noncurrent version.

**Causes.** To mark a record as finished, the connector deleted it and created it again, which freed its index. A writer did not recognize its own
record. The repetition of an overwrite returned before it removed old versions.

**Fix.** The connector never deletes a record of that log; under that policy the record stays unfinished. `rm` accepts an equal record at its
index. A repeated overwrite removes old versions too.

**Cost.** Under that policy, each gateway repeats each deletion's removals once, and again after it loses its catalog.

**Tests.** `test_deletion_record_stays_if_a_policy_denies_its_overwrite` and `test_deletion_has_one_record_after_a_lost_response` in `tests/system/test_s3_responses.py`.

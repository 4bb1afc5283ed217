# A long S3 prefix made keys exceed 1,024 bytes

Found by the `connectors` tester, a model, after a lead of the `s3` tester.

**Symptom.** With a prefix of 359 bytes, a shard whose name has many components could not be put. By arithmetic, the longest key below `recovered/` did not fit either.

**Cause.** The limit of 360 bytes considered only `objects/`.

**Fix.** An index key covers fewer bytes of such a name. A cluster file is refused if the prefix and a node's name exceed 469 bytes together.

**Cost.** That refusal, which takes a prefix above 341 bytes and a node name above 109.

**Test.** `test_longest_prefix_leaves_room_for_every_key` in `tests/system/test_s3_policies.py`.

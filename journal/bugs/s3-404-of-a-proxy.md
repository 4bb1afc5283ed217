# Any 404 meant that a key was missing

A lead of the `s3` tester, a model, at the start of the round.

**Symptom.** While a reverse proxy answered 404, `prune --vanished` recorded an intact file as deleted and exited with 0.

**Cause.** Every 404 without `NoSuchBucket` counted as a missing key, also that of a `HEAD`, which has no error code.

**Fix.** Only `NoSuchKey`, `NoSuchUpload` and `NoSuchVersion` mean "missing". A 404 for `HEAD` is confirmed by a `GET` of one byte.

**Cost.** One more request for each absent object that is looked up.

**Test.** `test_404_of_a_proxy_does_not_mean_that_a_file_has_vanished` in `tests/system/test_s3_responses.py`.

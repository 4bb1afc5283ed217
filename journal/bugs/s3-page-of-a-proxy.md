# A proxy's page counted as a stored record

Found by the `stores` tester, a model (`proxy_200_confirms_unstored_writes`).

**Symptom.** A proxy answered one PUT with `200 <html>OK</html>`. `put` succeeded, and the shard did not exist.

**Cause.** Any 2xx status was a success, except for requests with a result document.

**Fix.** The response to a PUT, GET or HEAD of an object needs an `ETag`, and that of a PUT or DELETE an empty body. Any other is retried, and then is an error.

**Cost.** A proxy that removes the `ETag` header no longer works.

**Test.** `test_page_of_a_proxy_does_not_confirm_a_write` in `tests/system/test_s3_responses.py`.

# A completion without a result counted as success

Found by the `s3` tester, a model, at the start of the round (`invalid_completion_response_loses_push`).

**Symptom.** The 200 response to a failed `CompleteMultipartUpload` was cut off inside `<Error>`. The push became `visible`, every node freed
its copy, and the store had no object.

**Cause.** The client ignored the XML parser's result and took any root element other than `Error` for success.

**Fix.** A body that does not parse is a transient error, and a completion succeeds only with a `CompleteMultipartUploadResult`. Every other
request with a result in its body already required its root element.

**Cost.** None.

**Test.** `test_completion_without_its_result_is_no_success` in `tests/system/test_s3_responses.py`.

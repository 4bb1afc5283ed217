# A proxy's page failed an intact pull

A lead of the `connectors` tester, reproduced by the `node` developer. Both are models.

**How it showed.** A proxy in front of S3 truncated a response, or sent a static page with an `ETag`. `pull --to --wait` exited with 5, as `object_missing` or `data_lost`.
The pull arrived after the next retry.

**Cause.** Such a response equals that for a damaged object: a record that does not decode, or data that ends early.

**Fix.** Before it reports either, the S3 back end lists the key. Unless the listing confirms the size, the error is `kUnavailable`, which fails no pull. It also does so if the
response to a range request has the status 200, or is short although its `Content-Range` is not.

**Limit.** A page that has the object's size, or that fills a requested range, still looks like damaged bytes until the retry.

**Cost.** One listing for each read of a damaged record, of a probe or of the shard format's marker. A server that ignores `Range` costs one for each read.
A command that needs a record fails while a proxy replaces it, so the first attempt of `rm` no longer reads its own, new deletion record.

**Test.** `test_page_of_a_proxy_does_not_fail_a_pull` in `tests/system/test_s3_responses.py`.

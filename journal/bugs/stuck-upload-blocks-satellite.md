# An upload that could neither complete nor abort blocked every stream of its satellite

Found by a model that tested the manual's caveats. It was a known issue, and had stopped a satellite in a large run.

**How it showed.** MinIO without parity answers 503 to both requests after a gateway was killed during a completion. The batch stayed open until the server
expired the upload.

**Cause.** A batch ended only once each upload was complete or aborted, because an open one could still appear.

**Fix.** If completions of a key fail for 10 s while the server answers other requests for it, the batch ends without that stream, and the file is uploaded
again. The abort is retried from its staging record. Until it succeeds, only a gateway that is still in that batch can complete the old upload: with the
verified bytes, after its predecessors, and under the number that the transfer gets again. If the transfer is abandoned in exactly that interval, its object can
appear in the bucket without being listed. Later uploads of the stream must still be aborted before the batch ends.

**Cost.** The other streams wait 10 to 15 s. A server that fails only completions for that long causes a second upload.

**Test.** `test_upload_that_can_neither_complete_nor_abort_blocks_no_stream`.

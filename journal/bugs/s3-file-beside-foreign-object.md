# On S3, two files shared a sequence number

Found by the `connectors` tester, a model.

**How it showed.** A push was published beside an object with another name.

**Cause.** The conditional write covers one key, whereas a directory store renames the whole sequence directory.

**Fix.** Staging first lists the sequence number's prefix. An object that another program puts there during the upload is still not noticed.

**Cost.** One listing for each push on S3.

**Test.** `test_file_without_a_record_keeps_its_sequence_number`.

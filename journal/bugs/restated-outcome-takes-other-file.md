# A lost push passed for the file of another push

A model noticed it while it read the code.

**How it showed.** During an unnoticed restore, a push gets the sequence number and name of a lost one. If its file is not shorter, the lost push is
then restated as `visible`, with a path that has other content. It was shown only by a unit test.

**Cause.** A restatement read only the file's last byte.

**Fix.** It hashes the file if another push of the catalog or of the batch has its sequence number.

**Cost.** One catalog query for each restated file.

**Test.** `RestatementTest`.

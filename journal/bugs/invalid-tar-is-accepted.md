# A directory with an invalid tar archive was accepted

Found by a model that tested the commands. On S3 it became visible and displaced the last usable checkpoint. On a directory store it blocked its stream after it had crossed the link.

**Cause.** Only unpacking parsed the headers.

**Fix.** Pushes and puts pass through the unpacker's own parser as they stream, and need the end marker. A satellite of 0.5.0 still accepts such an archive, so on S3 `verify` and rules parse the
stored headers.

**Cost.** One copy of the headers and of small members.

**Tests.** `test_directory_with_an_invalid_tar_archive_is_refused`.

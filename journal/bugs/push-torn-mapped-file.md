# `push` accepted a file that changed through a memory mapping

Found by the `clients` tester, a model, at the start of the round (`push_accepts_torn_memory_mapped_file`). The `connectors` tester, a model too, found that a directory
mixed two versions whose files had equal sizes and times.

## How it showed

`push` exited with 0, and the visible file began with one generation of the job's state and ended with the next.

## Cause

It compared sizes and times, and a store to a mapped page that is already dirty changes neither.

## Fix

The kernel grants a read lease only if nobody has the file open or mapped for writing. On ext4, XFS and Btrfs every later write then changes the ctime, which
is now compared for the members of a directory too. In every other case the source is read twice, and the last byte is sent only if both CRC-64 agree. During the second
read one byte is sent each second, so that no timeout ends the upload. A first read before the request was rejected, because a refusal would have to wait for it.

## Cost

A second read if a file is open for writing, belongs to another user, or is on another file system.
A cached file of 256 MiB took 0.45, 0.36 and 0.39 s with it, and 0.40, 0.44 and 0.29 s without, on a loaded machine. A source that exceeds the page cache is read
from the disk twice, which was not measured.

## Test

`tests/programs/cli/upload_test.cpp`.

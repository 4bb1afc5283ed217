# Open: `watch --pattern` pushes the file of a crashed writer if its format is unknown

A documented limit of 0.3.0.

## How it showed

A file that is neither `torch.save`, ZIP nor safetensors is pushed once it is closed and unchanged for 5 s, even if its writer was killed.

## Cause

The kernel closes the files of a killed process like any other, so a short file of unknown format equals a whole file with that content. No fix can tell them apart.

## Fix

None. `watch` now says that it could not check the file, and pushes it again if it changes. A job avoids this by a rename from a temporary name.

## Cost

None.

## Test

`test_file_in_an_unknown_format_is_not_pushed_after_its_writer_crashed`, which is expected to fail.

# A second restore of one backup turned a lost file from `failed` back to `visible`

Found by the `recoveries` tester, a model.

## How it showed

A backup had a file's record, but not the file. After its restore and `accept`, the push was `failed`. After a second restore of that backup, the
gateway and the satellite listed it as `visible`, although the file was absent.

## Cause

The recovery looked for absent files only among `visible` statuses, and this one was still missing in the catalog. So the loss was not logged
again. The publisher then read the record of the publication, which ended the loss.

## Fix

The recovery also checks each missing file whose loss the log lacks, and logs that loss again if the file is still absent.

## Cost

One lookup in the store for each such file, during `accept`.

## Test

`tests/system/test_repeated_restore.py`.

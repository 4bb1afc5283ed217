# `get SELECTOR -` wrote damaged bytes before it failed

Found by the model that fixed the partial reads of `obt://`, when it looked for the same mistake elsewhere.

**How it showed.** The command wrote a whole damaged file, and then exited with 1. A pipeline such as `obt get X - | tar x` has the status of its last command.

**Cause.** The checksum was compared after the last byte.

**Fix.** Up to 32 MiB are held until they are verified. Larger content is verified first and then read again, and each block is written only if its CRC-64 equals that of the first read.

**Cost.** The output of large content starts late, and takes twice the reads. In three alternating runs, a shard of 256 MiB took 0.73 to 0.78 s instead of 0.37 to 0.58 s. A download to a path is unchanged.

**Test.** `test_standard_output_gets_no_damaged_byte` in `tests/system/test_get_destinations.py`. The test of a replaced shard expected the start of the old version before the error, and now expects no output.

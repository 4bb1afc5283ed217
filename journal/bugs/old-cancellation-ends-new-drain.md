# An earlier cancellation ended the drain of a station's new disk

Found by the `disks` tester, a model (`service_states new_disk`). The counting of cancellations introduced it, so no release has it.

**How it showed.** A station whose drain had once been cancelled got a new disk, and was drained and restarted before it reached a gateway. It then
carried new pushes.

**Cause.** A logged cancellation that the disk lacks ends the disk's drain, unless the drain is known to be newer. Only the process that had taken the
command knew that.

**Fix.** The station stores that it took a command before it could read the log, and clears the flag at a gateway's first report.

**Cost.** One more field in the station's record. A disk image from between the command and that report stays drained after its restore, until
`drain --cancel` is repeated.

**Test.** `test_earlier_cancellation_does_not_end_the_drain_of_a_new_disk` in `tests/system/test_service_states.py`.

# A repeated keyed restore of `latest` was rejected for a node of 23e9e9e

Found by the `operator` tester, a model.

**Symptom.** The unchanged command failed with "has a different name". No release had this.

**Cause.** Since [an earlier fix](pull-fixes-broke-old-nodes.md), the offer had the resolved name. The node signed that, so the gateway took the
request for one of a sequence number.

**Fix.** The offer names `objects/NODE/STREAM/latest/NAME`. That release takes the file's name from the last component, and the request stays one of
`latest`.

**Cost.** None.

**Tests.** `test_restore_has_its_file_name_on_a_node_of_23e9e9e` in `tests/system/test_mixed_fleet.py`.

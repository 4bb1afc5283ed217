# A discard could delete a file that had just become visible

Found by the `space` developer, a model, through `ObjectStoreTest.ReportsTheTrueResultWhenExposureAndDiscardRace`.

**How it showed.** On a loaded machine with ext4, that test failed in 33 of 112 runs: the exposure succeeded, but the object's directory was empty. A gateway
would then log the push as visible, and release its other copies. It takes a discard during the exposure of the same object, as when two gateways work on
one batch. It was not seen in a running fleet.

**Cause.** A discard renamed `staging/NAME` and then removed the tree, whereas an exposure renames `staging/NAME/object`. `rename()` resolves the parent
directories before it takes its locks. So an exposure that waited for the discard's rename still found `object`, and moved it while the discard deleted its files.

**Fix.** The discard also renames `object` before it deletes anything. Only one of the two renames of that entry can succeed. The test then passed 322 of 322 runs
under the same load.

**Cost.** Two `stat` calls in each discard, and one rename if the object was not exposed.

**What remains.** A gateway of release 0.3.0 discards with one rename, so the race exists while one shares a directory store with this release.

**Test.** `DirectoryStoreTest.DiscardRemovesNoFileThatAConcurrentRenameCanExpose`, and the test above.

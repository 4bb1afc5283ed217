# A gateway spilled onto its own disk

Found by the `deadlines` tester, a model.

**Symptom.** With the data directory and the store on one disk of 300 MiB, a push of 215 MiB was never published. No release had this.

**Cause.** The push reached into the new disk margin, so it spilled. That frees nothing there, and a spilled file is copied for its publication,
whereas a local one is linked.

**Fix.** If both directories are on one device, only `storage_bytes` makes the gateway spill. It compares them at its start, and again once the store
is identified.

**Cost.** Payloads can fill such a disk up to the journal's headroom; spilled ranges could fill all of it. Subvolumes that share a pool count as
different devices.

**Tests.** `test_gateway_does_not_spill_onto_its_own_disk` in `tests/system/test_full_disks.py`.

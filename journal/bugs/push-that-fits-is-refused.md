# Pushes that fit were refused, and the refusal was not listed

Found by the `custody` tester, a model, at the start of the round.

| Find | Cause | Fix |
|---|---|---|
| `evictable_disk_refuses_checkpoints`: "the disk is full", while all data was evictable | An upload started once ranges counted as evicted, but their space is freed after a commit, in whole stripes. Parity was not counted. | Before each chunk the upload measures the disk. If space is short, it waits while the node drops bases, evicts, and frees. Bytes that are being freed count toward the capacity. |
| `base_copy_causes_refusal`: 63 MB were refused with 106 MB free | The push's own optional copy took the space, including the journal's headroom. | The same. The copy leaves the headroom free. |
| Neither refusal was listed; `batch_on_full_disk_hides_accepted_items` | A full disk was an exception of the upload. | It is a refusal like any other. |
| `compressible_push_refused`: a payload of 2.4 MB was refused with 50 MB free | If the first 16 KiB did not compress, the whole file had to fit. | If it does not fit, or would miss its deadline, it is admitted by its payload as that grows. |

**Cost.** An incompressible file that is too large is refused only once it has filled the free storage, unless it exceeds that 256 times or `compression` is off.
Until then it evicts, as a compressible one always did.

The `disks` tester, a model, showed that such an upload got a concurrent push refused (`oversized_push_refuses_others`). Now an upload whose ratio so far projects a
payload that is too large, for the storage or for its deadline, is refused as soon as another push needs its reservation. If its client has paused, its input is closed after 10 s (`upload_cases`, by the `intake` tester, a model). It still evicts, and drops optional bases
(`refused_push_takes_storage`): no sample proves that the rest will not compress, and a node must do both before it refuses a push. That costs one delta and no data.

**Tests.** `tests/system/test_full_disks.py`.

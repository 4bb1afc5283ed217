# A node promised more than its disk held

Found by the `record` tester, a model. None of these needs a fault, only the default of no `storage_bytes`.

| How it showed | Cause | Fix |
|---|---|---|
| One blocked stream, or one push of 97% of the capacity, filled a gateway's disk. It then neither spilled nor published, and the next gateway filled too. | Payloads could reserve every byte, so their records took the rest. | Ground nodes leave a margin. |
| A file stopped at a station with a smaller disk, after 70% of it had been resent. | Fragments were written before evicted ranges were freed. The journal's growth shrank the capacity to the pinned bytes. | The same margin. Transit storage comes from it if the pins fill the rest. |
| A compressed pull of 64% of the disk was resent without end, and every push was refused. | It reserved the larger of payload and file, but decoding needs both. | It starts only when the disk holds both, and otherwise waits with that reason. |

Freeing a pull's payload while it is decoded would let that pull fit. It was not built, because the payload is what survives a restart or repairs a damaged file.

**Cost.** A station or gateway stores 64 MiB and 1% less. Fewer compressed pulls run at once on a nearly full disk.

**Tests.** The last three of `tests/system/test_full_disks.py`. The station's depends on timing: it failed before this fix, but passed one run on 0.3.0.

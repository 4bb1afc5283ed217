# Link threads

**Problem.** One event loop ran the ledger, queries and plan loads, and also paced and decrypted every packet. A large plan
stalled a station for 1.2 s, and a space contact closes after 0.5 s of silence. With 160 contacts, efficiency was 0.5.

Later work spread one contact over several threads: [fast-links.md](fast-links.md).

## Design

The existing link code became a `LinkShard`, unchanged, and a node runs one on each link thread. Engine and shards exchange
batches of callbacks, so custody code needs no lock. The simulator runs the same classes on one loop, with 50 us for each hand-over.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| How does a packet find its thread? | Each packet shows six bits of its sender's id, and a classic BPF program on a `SO_REUSEPORT` group reads them | The kernel's address hash: peers behind one modem share an address, and a link must send before it has heard one. One receiving thread: a copy and a wake-up for each batch. |
| How do bundles reach the pacer? | A queue of 50 ms, which the engine refills | A lock around `take_bundle()`, which keeps the stall. A queue of seconds, which takes the receiver's credit and delays a handover. |
| What if a contact closes while a call is on its way? | Calls name a contact number, and stale ones are dropped | A round trip for each close |

A sender still runs dry when its engine stalls for more than 50 ms. A receiver loses nothing in a stall of 5 s at 40 Mbit/s
(`link_threads_test.cpp`).

## What the queue cost

Simulated, one seed, before and after the threads alone:

| Scenario | Before | After |
|---|---|---|
| `file_larger_than_stations`, downlink | 0.9602 | 0.9596 |
| `small_files`, downlink | 0.9493 | 0.9490 |
| `stale_plan`, downlink; duplicates | 0.9263; 0.0028 | 0.9277; 0.0042 |
| `urgent_file`, median push; pull | 0.37 s; 0.30 s | 0.55 s; 0.42 s |

The last row was expected to rise by 50 ms. So a bundle that outranks its predecessor now overtakes the queue
(`compare_next_rank()`).

## Wrong guesses

- Every shard scanned the plan and created its own link to each planned peer. Their sessions had equal numbers, and the peer
  rejected half of the packets as replays. A shard now creates only the links that it owns.
- The new timing exposed an older fault: a demand in a beacon outlived its contact, and a station resent acknowledged
  ranges when the next one opened. A beacon's payload now ends with the contact.

## Two missed targets

**400 contacts.** `station_400_contacts` first gave a downlink efficiency of 0.31 on tmpfs and 0.21 on disk, with all 402 nodes
and the emulator on one machine. The write path was suspected, but 2,048 open files instead of 512 did not help. On tmpfs, the station's
engine thread is 100% busy, each link thread 30% and each write thread under 10%. Short profiles of the engine thread, on a loaded machine:

| Cost | Change | Share before | Share after |
|---|---|---|---|
| `malloc`, in one arena shared with seven link threads | 32 arenas at a station of a fleet with more than 128 orbital nodes | 30% | 14% |
| `send_status`, which read the clock once for each sender | One clock read, and no count of senders while the credit is 0 | 24% | 4% |

With both, two runs on an idle machine gave 0.56 and 0.81 down and 0.69 and 0.79 up, in 1.4 to 1.7 GiB. The efficiency of each change
alone was not measured. Smaller fleets keep one arena, because each arena retains its own peak, and 100 contacts reach 0.959 with one.
The remaining profile is flat: bundles 23%, control messages 18%, commit callbacks 10%, demands 6%. The target
needs fewer events for each contact, or a sharded engine.

The very first run reported 16 violations, whose text was not kept. Six later runs had none, so their cause is unknown.
`run_scenarios.py` now prints each violation.

**The sender's CPU time** should fall by 17%. In six alternating runs of `data_path.py --emulate --mbps 1200 --gigabytes 2`, it
rose, with the compression and the store format of the same release included:

| CPU s/GB | c390eff | Now |
|---|---|---|
| Ingest | 1.00 to 1.20 | 1.19 to 1.29 |
| Sending | 0.99 to 1.14 | 1.11 to 1.32 |

A profile on a busy machine: SHA-256 31%, receiving the upload 16%, `sendmsg` 15% (half of it the kernel preparing fresh pages), link
protocol code 6%, AES-GCM 5%, reads 5%, parity and checksums at ingest 4%, the engine 3%. The visible savings add up to an estimated
10%, and none was built. `vmsplice` would avoid the kernel's copy, but does not say when a buffer may be reused.

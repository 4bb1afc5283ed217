# One contact at 10 and 25 Gbit/s

**Problem.** A link of 10 Gbit/s with 5% loss ran at 0.64 to 0.74 of its capacity, and one of 25 Gbit/s with a round trip of 100 ms at 0.26.
Both link threads were saturated. The plan was to remove copies first, and then to run several sessions for one contact.

Two kinds of AMD EPYC guest took part. One has AVX-512 and VAES, and was shared with compilers, so only its profiles and
single-thread loops count. The other has AVX2, was idle, and gave the first table below.

## The budget

At 25 Gbit/s a packet of 1,500 bytes has 480 ns. On the AVX-512 machine, with 1,456 bytes and 512 MiB of cold data:

| Loop | ns a packet |
|---|---|
| Encrypt in place; decrypt. Both in the cache | 127; 112 |
| Copy from the bundle, then encrypt: without; with a prefetch of the next packet | 186; 146 |
| Encrypt from the bundle, in two updates: without; with the prefetch | 180; 152 |
| Decrypt, then copy into the bundle: without; with the prefetch | 200; 128 |
| Decrypt into the bundle, with the prefetch | 118 |

So **encrypting from the bundle gains nothing, and decrypting into it 10 ns**: the prefetch hides the cache miss, and the miss is the cost. Neither was built. The
receiver could not do it without guessing anyway, because the symbol's index is encrypted. On the AVX2 machine intel-ipsec-mb 1.3 uses no VAES, and
AES-GCM is half of each link thread, about 600 ns. No single thread reaches 25 Gbit/s there.

## Each change by itself

First version, on the AVX2 machine, with 10 cores at each end and one change undone at a time. Single runs of 6 or 8 GB.

| 10 Gbit/s, 5% loss, 30 ms | Efficiency | Station, CPU s/GB |
|---|---|---|
| Window, direct storage, no optional coding | 0.93 | 2.16 |
| Without direct storage | 0.88 | 2.47 |
| Those three and a thread for the system calls of each direction | 0.88 | 2.21 |
| The last, with the window of 256 MiB | 0.68 | 2.59 |
| The last but one, with optional coding | 0.68 | 2.53 |

- **The window mattered most, and was in no profile.** To keep its repair rounds within 256 MiB, the sender cut a link of 10 Gbit/s into fragments of one
  segment. Each then cost a bundle at both engines and a small write. At 25 Gbit/s and 100 ms, 256 MiB is less than one round trip. A receiver now announces 0.4 s of its
  plan's fastest link. The custody credit and the symbol span follow it. The window belongs to the node, not the contact, because all senders share the
  bytes that wait for the disk. A peer of 0.4.0 skips the field and announces nothing. `long_fat_link` reaches 0.965 in the simulator.
- **Optional erasure coding fed on itself.** After 5 ms without a bundle, the sender took the gap for the end of the data and coded everything in flight: 28 rows
  for each symbol at 5% loss. That took longer than the gap. Above 5 Gbit/s it now codes only when it has no reports, or when they do not fit.
- **Direct storage** removes the receiver's second copy. The BPv7 head tells the bundle's size, and pages of 32 symbols become slices of its buffer. A bundle whose
  head is lost is copied as before. Without loss the gain was within the noise (8.3 against 8.6 Gbit/s).
- g++ 12 compiles `std::ranges::copy` of bytes to a byte loop. It was 9% of the sender while it coded.

## Threads

| Design | Result |
|---|---|
| Several sessions for one contact | Not built. Each needs its own rate controller on a shared bottleneck, or a controller across threads, and both ends must be new. |
| One thread for each direction's system calls (commit 5a894166) | 8.3 to 10.2 Gbit/s without loss, and no gain with loss. It was chosen from the AVX-512 profile, where the kernel is 45% of the sender. On AVX2 it leaves the largest cost on the link thread. |
| **Up to four threads for each direction, which also encrypt or decrypt** | Chosen. See the results below. |

The link thread keeps all protocol state and numbers every packet. A batch of data packets carries its nonces in its headers, so a worker
needs only the key. The wire format is unchanged, the simulator runs the same protocol code, and either end gains without the other.
A receiving worker decrypts in place with the key of the busiest session. If a tag fails, it decrypts again, which restores the ciphertext for the usual path.
The threads start above 4 Gbit/s, half of what one AVX2 core carries.

## Results

Release 0.4.0 against the chosen design, on an AVX2 machine, in three alternating runs with transfers of 0.8 to 10 GB (`compression = false`). A scratch script
used the set-up of `benchmarks/end_rates.py` and added CPU time by thread. The host withheld 20 CPU seconds during the last run of the new version.

| Case | 0.4.0 | New | Target |
|---|---|---|---|
| 10 Gbit/s, 5% loss, 5 and 6 cores, 4 GB: efficiency | 0.62 to 0.74 | 0.957 to 0.978; 0.936 with 2 GB | 0.94 |
| No emulator, 10 cores each, station on disk, Gbit/s | 8.9 to 11.3 | 16.3 to 21.5 | 25 |
| The same without the threads; with at most two (in the disturbed run) | | 11.1; 15.7 | |
| No emulator, 5 and 6 cores, tmpfs, 2 GB, over one UDP flow | 0.24 to 0.27 | 0.44, 0.46, and 0.84 of a disturbed reference | 0.55 |
| 25 Gbit/s, 0.1% loss, 100 ms, station on disk, Gbit/s | 7.1 to 8.9 (3 GB) | 7.3 to 9.1 (10 GB); 12.9 on tmpfs (5 GB, one run) | 23.3 |
| 1,200 Mbit/s, 5% loss: CPU s/GB of sender and station, without the push | 3.65 to 4.40 | 3.51 to 4.05 | 4.2 |

The threads cost the sender 0.4 s/GB and the station 0.2. Preallocating the station's file, so that its writes overlap, gained nothing (17.7 against 20.3 Gbit/s).
In the simulator, the six scenarios of up to 1,200 Mbit/s changed by at most 0.0005, except `two_stations`, whose four seeds gave 0.947 to 0.951 before and 0.946 to 0.951 after.
On real processes and a loaded AVX-512 machine, one run of `steady` gave 0.967. Its CPU time was 3.17 s/GB at the sender with the push, and 2.79 at the station with the forwarding; counted so, a third of HDTN's is missed.
A file of 1 GB arrived intact from a satellite of 0.4.0 at a new station, and the reverse, with the new end's threads running.

## What stands in the way of 25 Gbit/s

- **Without the emulator**, no thread is saturated at 21.5 Gbit/s. The link threads use 0.58 and 0.67 of a core, the send and receive threads 2.0 and 1.8, reads 1.3 and writes 2.1. Two
  threads do as well as four, so it is not the encryption. The send calls are serial, as are the receive calls, and each now copies data that another core has written. One bare UDP flow has 39 to 51 Gbit/s.
  The other candidate is the sender's limit of 40 MiB, which is 16 ms at that rate. No experiment has separated the two.
- **The emulator** costs 0.67 s/GB in two serial stages, and passed 12 to 15 Gbit/s. Above that its socket overflows, and the sender, which never slows down for loss, repeats what was dropped. It copies each
  byte three times, and needs a receive stage of its own.
- **The last quarter of each 10 GB run** fell to 4 or 5 Gbit/s, while the station held 1.3 to 1.5 GiB. The first version did so too, after 8 GB of 12. The virtual disk's cache is the likely cause, but that was not checked.
- **On tmpfs** the station's writes limit the rate: the sender had finished early, and up to 0.9 GiB waited for them.
- No idle machine with AVX-512 was available. Its AES-GCM takes a fifth of the time.

## With payload encryption

`benchmarks/end_rates.py --cases slow_link lossy_link link link_10_cores --station-on-disk --gigabytes 4`, in three alternating runs on an idle AMD EPYC. Release 0.4.0 encrypts no payload.

| Case | 0.4.0 | Now | Target |
|---|---|---|---|
| 1,200 Mbit/s: efficiency | 0.96; 0.97; 0.97 | 0.97; 0.97; 0.96 | 0.965 |
| Its CPU s/GB of sender and station | 3.6; 3.4; 3.8 | 2.8; 3.1; 3.0 | 4.2 |
| 10 Gbit/s, 5% loss: efficiency | 0.58; 0.56; 0.47 | 0.95; **0.93**; **0.89** | 0.94 |
| The same onto tmpfs, with a scratch script | | 0.971; **0.935**; 0.954 | 0.94 |
| No emulator, 5 and 6 cores, over one UDP flow | 0.21; 0.18; 0.21 | **0.38; 0.36; 0.30** | 0.55 |
| No emulator, 10 cores each, Gbit/s | 9.0; 10.2; 9.3 | **20.6; 17.6; 17.4** | 25 |

Timers in the send loop then separated the two candidates above. Only one such run had no stolen CPU time. It reached 14.1 Gbit/s, with 10 cores at each end and no AVX-512.

| Serial stage | Busy | Its limit, Gbit/s |
|---|---|---|
| The send calls | 79% | 18 |
| The sender's link thread | 69% | 20 |
| The station's link thread | 58% | 24 |
| The receive calls | 50% | 28 |

- **The limit is the serial send call**, and three more serial stages follow closely. It takes three times as long as in one bare UDP flow, probably because another core has written its data.
  So 25 Gbit/s on this processor needs several sessions for one contact. On the AVX-512 machine, under load, the same stages were 33%, 27%, 21% and 20% busy at 13.6 Gbit/s.
- **The sender's limit of 40 MiB is not the cause.** It stopped the sender for at most 1% of the time, in every run.
- **For 19% of the time the sender had no bundle**, because its reads were late. With a payload key, the read threads take 0.7 to 0.9 s/GB. Up to 16 of them start at once, and the sender's threads then
  wait for a core for 1.1 to 1.3 s in each second. That is the likely cost of the key.
- **At 10 Gbit/s** the emulator's one core is 70 to 81% busy, and the station's writes to tmpfs, which are serial, 78%. The sender's link thread has 36%.

| Attempt | Result |
|---|---|
| 30 ms more than the 40 MiB | No effect that the runs could show. |
| Two to four read threads | The wait for a core fell by half or more. The rate's change was within the noise of a host that withheld 1 to 2 cores, and a disk with a high latency needs the threads. Not kept. |
| A time slice of 0.3 ms for the link's threads (`sched_setattr`) | At 10 Gbit/s on a loaded machine: 0.83, 0.57 and 0.79, against 0.99, 0.79 and 0.85 without. Not kept. |

## Wrong guesses

- 9% of the receiver was one `std::swap` of a link with itself. The instruction only waited for the previous packet's stores; most of that time moved to the next load.
- Tmpfs was to be the fast store. One file takes 1.8 to 1.9 GB/s on both machines, because the kernel allocates its pages under the file's lock. Four threads through `mmap` gave 1.3 to 2.3, and
  `fallocate` alone 1.9 to 2.7. The virtual disks take 4.5 to 6.8 GB/s with direct writes.

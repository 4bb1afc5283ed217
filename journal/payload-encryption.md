# End-to-end encryption of payloads

## Problem

Stations are often rented, and could read every checkpoint and shard that they held. The limits were 0.25 CPU s/GB at each end, no loss of ratio or
efficiency, parts that decode in any order, one cached copy of a shard for all satellites, and satellites of 0.4.0 that continue.

## What the primitives cost

Segments of 64 KiB in the cache, on one Zen 5 core of a busy machine; two runs each.

| Primitive | s/GB |
|---|---|
| AES-256-CTR, intel-ipsec-mb 1.3 (VAES) | 0.039, 0.040 |
| AES-256-GCM, intel-ipsec-mb | 0.064, 0.078 |
| AES-256-CTR, OpenSSL 3.0 (AES-NI only) | 0.143, 0.139 |
| ChaCha20, libsodium | 0.52, 0.50 |
| CRC-32C, ISA-L | 0.021, 0.021 |
| SHA-256, one stream | 0.72, 0.69 (0.55 to 0.62 when idle) |
| `crypto_box_seal` | 70 µs a call |

The cipher is cheap. **The hash is the cost**, and that decided the design. Arm uses OpenSSL, and was not measured.

## Where to encrypt

| Option | Verdict |
|---|---|
| A. At the entrance of `ChunkPipeline`, with the SHA-256 chain over the ciphertext. This was the plan, and I expected to build it. | Not built. An incompressible file shares one SHA-256 with its payload, and would need a second: 0.6 s/GB. It would also need a part index, because the payload's states no longer verify the file. A shard would be stored twice for old satellites, or get a second chain with its own collection, backup and migration. A restore that is served from the visible file would need a pass before its reply. The store would be unreadable without a key. |
| B. A, with a chain of segment digests in 16 lanes | Not built. 0.27 + 0.04 s/GB still misses the limit, and the rest of A remains. |
| C. Plaintext at both ends, encrypted only between them | Not built. It keeps the hard link. But a gateway could take no fragment before its manifest or without the key, and would encrypt again for a second copy. |
| **D. The source stores plaintext and encrypts each fragment as it sends it. Every receiver stores ciphertext. Staging reads through a decrypting reader.** | Built. No stored format of a source or of the store changes, and nothing is hashed twice. Pushes, supplies, shards, deltas and restores all pass one check, in `SendQueue`. |

D has two costs.

**Custodians cannot verify the SHA-256 chain.** They verify a CRC-32C for each segment instead. Their check was unkeyed before as well: a fragment brings its own
states, so it only ever found accidents, and forgeries were found in staging. A CRC taken after the encryption would have left a gap, in which a flipped bit is acknowledged
and then evicted in orbit. So the source decrypts each segment again and compares it with the CRC that it stored at the push. That doubles the cipher's cost,
and is why x86 needs VAES: OpenSSL would take 0.30 s/GB. An accident now passes a custodian with a probability of 2^-32, and is then found at the destination.

**An incompressible file is written twice at its destination**, where it was a hard link, and needs the space for both, as a compressed file always did.

## Measured

`benchmarks/encryption_cost.py --gigabytes 1.5` on an idle machine of 32 cores, with ext4 and a link of 4 Gbit/s: the whole process's CPU s/GB, without and then with a key, in three alternating runs.

| Transfer | Source | Station | Destination | Elapsed s/GB |
|---|---|---|---|---|
| Push of a checkpoint | 4.47 to 4.54; 4.62 to 4.98 | 1.85 to 2.10; 1.52 to 1.60 | 3.02 to 3.24; 2.76 to 2.88 | 3.02 to 3.16; 3.07 to 3.13 |
| Pull of a checkpoint | 2.19 to 2.42; 2.60 to 2.97 | 2.06 to 2.12; 1.60 to 1.70 | 2.98 to 3.25; 2.76 to 2.90 | 1.94 to 2.10; 1.88 to 2.11 |
| Push of random bytes | 2.34 to 2.54; 2.76 to 2.91 | 2.73 to 3.07; 2.20 to 2.34 | 2.19 to 2.36; 2.04 to 2.17 | 2.25 to 2.41; **2.77 to 3.12** |
| Pull of random bytes | 2.90 to 3.35; 3.33 to 3.80 | 2.60 to 2.85; 1.95 to 2.21 | 2.59 to 2.74; 2.30 to 2.52 | 1.62 to 1.82; **2.10 to 2.26** |

Stations and destinations became cheaper, because they no longer hash what arrives. The bold rows pay for the second write. `end_rates.py` shows no change for `push`, `put`, `get`, `verify`, a restore's
encoding, a gateway's publication or pushes of 1 kB.

**The source misses the limit: it takes 0.15 to 0.8 s/GB more, typically 0.4.** An unlimited link from five cores carried 1.55 to 1.84 GB/s in thirteen of fifteen runs, and 1.92 and 2.19 in the others; before, it carried 1.42, 2.13 and 2.24.

A profile of a source on tmpfs and five cores shows only 0.053 s/GB in the cipher and 0.04 in the further CRCs, and no difference in its total: 1.37 s/GB without a key and 1.29 with one, in one run on a busy machine. I concluded, [wrongly](#the-sources-time), that the rest was
not the cipher's instructions. I blamed the second job, which moved each chunk to another core, and moved the encryption into the job that reads. **That gained nothing measurable**: for random pushes the
excess went from 0.38 to 0.85, to 0.37 to 0.50, and the link's rate stayed. It saves one wake-up for each chunk, so it stays.

A gateway now reads all states of a shard's fragment in one request, and verifies its segments in 16 lanes. That change was not measured by itself, and is in both columns.

## The source's time

The profile and the timings came from different processors. The busy machine is a Zen 5. The idle one is a Zen 3, which has VAES but no AVX-512, and there
intel-ipsec-mb 1.3 uses 128-bit AES-NI. The source runs the cipher twice and two further CRCs over each byte.

| s/GB for 64 KiB in the cache | Zen 3, six runs | Zen 5, two runs |
|---|---|---|
| AES-256-CTR, intel-ipsec-mb | 0.15 to 0.19 | 0.038 |
| CRC-32C | 0.046 to 0.065 | 0.020 to 0.022 |
| Twice each, which is the excess that was measured | about 0.43 | 0.12 |
| **AES-256-CTR in 256-bit VAES intrinsics.** Chosen where AVX-512 is missing. | 0.075 to 0.095 | 0.068 to 0.075 |
| AES-256-CTR, libgcrypt 1.10. As fast, but a further dependency for one function. | 0.074 to 0.085 | 0.071 to 0.079 |
| Both cipher passes and both CRCs in one loop. A timing prototype, three runs; its output was not checked. | 0.15 to 0.21 | 0.14, one run |

Generating the keystream once for both passes was rejected: the comparison would then pass with a damaged keystream.

The sender's CPU s/GB by thread, for 3 GB on an unlimited link, from five cores and tmpfs, on the Zen 3. One binary, in six alternating runs; medians and ranges.

| | Read threads, which encrypt | Link and send threads | All threads | GB/s |
|---|---|---|---|---|
| No key | 0.28 (0.23 to 0.39) | 0.76 (0.63 to 1.03) | 1.06 (0.89 to 1.46) | 2.00 (1.64 to 2.11) |
| intel-ipsec-mb | 0.72 (0.66 to 0.77) | 0.83 (0.76 to 0.99) | 1.59 (1.47 to 1.80) | 1.62 (1.58 to 1.66) |
| Intrinsics | 0.58 (0.49 to 0.62) | 0.91 (0.77 to 0.96) | 1.53 (1.31 to 1.61) | 1.73 (1.58 to 1.80) |

The read threads' excess equals the primitives' sum, so no copy, page fault or wake-up is hidden there. The intrinsics save them 0.14 s/GB, **but in the process's total that gain is within the noise**.
With them, the twelve differences of `encryption_cost.py` have a median of 0.33 s/GB. A gateway pays for a third CRC, because the store has none for a segment.

The links, in three alternating runs with 3.8 GB (0.6 GB at 1,200 Mbit/s):

| | Before encryption (ec250933) | intel-ipsec-mb | Intrinsics |
|---|---|---|---|
| 1,200 Mbit/s: efficiency | 0.971 to 0.985 | 0.959 to 0.981 | 0.964 to 0.978 |
| Its CPU s/GB: sender; station | 1.47 to 1.82; 2.18 to 2.53 | 1.96 to 2.17; 1.67 to 1.91 | 1.81 to 2.21; 1.67 to 1.85 |
| 10 Gbit/s, 5% loss: efficiency | 0.934 to 0.959 | 0.934 to 0.974 | 0.907 to 0.947 |
| Unlimited, five cores, GB/s | 1.81 to 2.11 | 1.52 to 1.73 | 1.48 to 1.77 |
| 25 Gbit/s, ten cores, Gbit/s | 6.4 to 12.9 | 11.3 to 13.3 | 12.3 to 14.1 |

A value above the ceiling of 0.981 shows the error of timing acknowledgments over a few seconds. At 10 Gbit/s the intrinsics had the lower value in all three runs. They do the same memory accesses in less time, so I
suspect noise or the order of the runs, but longer runs have not settled it.

What stands in the way:

- **0.25 s/GB on the Zen 3.** The four passes take 0.26 by themselves. One loop hides the CRCs, which use the integer units, behind the cipher, and would save 0.1. It moves the source's check into hand-written vector code, and was not built.
- **The unlimited link is about 15% slower.** The sender uses 2.6 of its five cores, so its total CPU time is not the limit. Its link and send threads take about 0.1 s/GB more, within overlapping ranges. The cause was not found.
  A chunk's longer latency within a fixed read-ahead, and read threads that preempt the serial send calls, are untested candidates.
- **The second write of an incompressible file** is unchanged. Decrypting the stored payload in place would restore the hard link, but writes every byte twice too.

### One pass less

The source checked a segment's stored CRC twice: when it read it, and after decrypting it again. The second check implies the first, so the read now leaves it to the cipher, and reads again only after a failure, to locate and
repair the damage. The ciphertext of a damaged segment is discarded, so no keystream is reused. A gateway has no stored CRC. It now compares the decrypted segment with a copy, instead of computing two CRCs; that was not timed by itself.

| CPU s/GB of a satellite's read threads: idle Zen 3, 2 GB on tmpfs, one binary | Three runs | Above the run without a key |
|---|---|---|
| No key | 0.46; 0.46; 0.59 | |
| Both checks | 0.70; 0.79; 0.74 | 0.24; 0.33; 0.15 |
| **One** | 0.68; 0.74; 0.70 | 0.22; 0.28; 0.11 |

In the whole process, `encryption_cost.py` then showed −0.11 to 0.07 s/GB for pushes of a checkpoint, −0.06 to 0.67 for its pulls, and 0.28 to 0.51 for random bytes (three, three and two runs). **So the target is still missed.**

The remainder is two passes of the cipher and one CRC. The fused loop would still hide the CRCs, but only on processors with VAES and no AVX-512, and was not built.

## Nonces

With the offset as the nonce, one key would encrypt two plaintexts in a real case: a gateway serves a visible file that someone has changed, and notices only at its end.
So a segment's nonce is its encrypted end state, which depends on every byte so far. That costs nothing, since the states travel anyway. It also makes the ciphertext
deterministic, so restarts, several gateways and neighbors produce the same bytes without storing anything. Each payload still has its own key.

GCM's tags would take 16 bytes for each segment, and add nothing to the signed digests.

## Keys

| Question | Options | Choice |
|---|---|---|
| A push's secret | A sealed box for each push: 83 bytes and 70 µs on the loop, which is a fifth of it at 3,000 pushes a second. One ephemeral key for each process: about 45 bytes and a BLAKE2b. | The second. The node stores the secret, so it can wrap it for a new key without changing the ciphertext. |
| A shard's secret | Random and stored: gateways must agree, and backups must copy it. From the content alone: stations know its SHA-256. From the archive's key and the SHA-256. | The third. It covers every payload of the file, so alternatives and fallbacks need no further key. |
| Wrapping it | A new key for each satellite; the existing pair key | The pair key. A satellite that cannot unwrap asks again. |
| Carrying the public half | A new file; a line for node 0 in `public_keys` | The line. Release 0.4.0 ignores it. |

## Old satellites

I first put the encryption into `Content`. But a satellite of 0.4.0 copies the content into its signed request, unknown fields included, and so would have asked for what it cannot read.
It copies no field of the reply's `Manifest`. With the field there, its request overrides the reply as any request does, and no negotiation is needed.

A gateway guesses only for prefetching. It first guessed "plaintext" while the node's report was of 0.4.0, but any report can predate an upgrade, and stations can withhold or replay one.
It now always guesses "encrypted", so only the satellite's signed request for that pull yields plaintext. A satellite of 0.4.0 loses its prefetching once the archive has a payload key, which
the upgrade creates last. Nodes of 0.4.0 get no ciphertext, because their demands have no payload version.

## Found on the way

- The manifest's slice states were SHA-256 states of the plaintext. With the digest, they give away a short last slice by brute force. They are encrypted now, and the gateway logs them decrypted.
- `verify_fragment()` accepts an encrypted fragment by its checksums. Staging of a plaintext manifest would have accepted one too, and published any bytes. `ChainVerifier` refuses them.
- A test replaces the whole key directory after a satellite has lost its disk, and expects its pending push. So a gateway keeps every payload key that it has loaded.
- `ArchiveOutageCausesNoResendAroundAnUnconfiguredThinBackhaul` began to fail. It had passed by its seed: 15 of 40 seeds failed with encryption, and 15 without. One cause was
  that nobody acknowledges a file that another station has delivered meanwhile. Counting delivered bytes leaves 11 and 12, whose cause I have not found.

## Independent review by a model

A model that had written none of it read the cipher, its call sites and the fleet document, and then used both on real processes. This is no audit by a cryptographer.

| Finding | Shown by | State |
|---|---|---|
| A satellite that had the payload key only from the fleet document lost it with its disk, and **pushed plaintext**, or used a replaced key. A station could prolong that by withholding the document, or by replaying an earlier one. | Plaintext on a station's disk | Fixed: `fleet_state` keeps the key and its version. |
| `fleet apply` from a backup of the key directory **reinstated a stolen node key**. The same held for a payload key, and for a removed node with an earlier key. | The former key forwarded a push again. | Fixed: the document lists former keys, and the command refuses them. |
| A custodian computed its stored CRC in a second pass after the verification. A bit that flipped between the two got a valid checksum, which the second copy inherited, so the satellite could evict the only intact bytes. The SHA-256 chain used to catch that. | Reading, and a unit test | Fixed: the record must yield the received checksum. |
| After the first apply, `keygen` did not rewrite the list of a node with a new id, which then could not start. | A replacement under the same name | Fixed. |
| A gateway serves pulls as plaintext while its only report of a satellite is from 0.4.0. Stations relay reports, so they can withhold a new one, and by the code can replay an old one to a gateway that has none. | Plaintext on a station's disk, with a stale report | Fixed: [no report decides it](#old-satellites). |
| An outdated cluster file or a mistyped id removes a running node without a question. `--restore-key` brings it back, but its pushes on the ground are `recovered` by then. | A satellite and a station | Fixed: a removal must be named. |

Found sound, by reading:

- **Keystreams.** A push's secret is new for each process and id, the key depends on the payload's digest, and every source checks a segment against its state or its stored CRC before it encrypts.
  The nonce does not cover a segment's start, so one payload with two segment sizes would reuse keystream. Pulls have one size, and `kPullSegmentBytes` now says why it must stay.
  A changed visible file does reuse the keystream of the *states*, which shows the XOR of two SHA-256 states.
- **Side channels.** Checksums cover only ciphertext, and only a source has parity. Restores and refusals omit slice states and member checksums.
- **Wrapping.** It uses only the pair key of the request's own satellite, and `encryption` is in signed manifests and authenticated offers.
- **Arm.** Its counter blocks equal those of x86.

These recovered on real processes: different damaged bytes or states on two stations, after the satellite's disk was lost; a pending pull across two rotations and a wiped gateway; a push that only
a station held, across a forced rotation and the replacement of the only gateway; the loss of every data directory after a rotation; and the procedure for a stolen gateway.

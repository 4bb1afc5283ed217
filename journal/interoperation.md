# Plain LTP links and foreign relays

## Problem

A stock HDTN or ION node must relay our bundles, and custody must span it. Neither understands our beacons,
encryption or custody signals, and both acknowledge data that exists only in memory.

## Options

| Option | Outcome |
|---|---|
| Wrap every encrypted packet, data included, in a bundle | Not built. The relay would handle one LTP session for each packet, and no other software would ever decode a fragment. |
| A second implementation of contacts and control messages, on bundles | Not built. It would repeat the replay protection and the contact state machine. |
| Wrap only beacons and control packets; send other bundles through a bare LTP engine | Chosen. The price: the rate controller does not see the data, so the rate is the plan's. |

## What the real relays showed

One push of 50 MB at a planned 40 Mbit/s, with 5% loss and 15 ms on each hop. Single runs on a busy machine.

| Bundles given to the relay | HDTN 2.0.0 | ION 4.2.1-a.2 |
|---|---|---|
| BPv7 fragments | Nothing arrived: 8,267 "malformed bundle" errors | 20.9 s |
| Each fragment inside a whole bundle | 11.6 s; 14.0 s with HDTN killed and restarted | 34.1 s |

- **Wrong guess: a BPv7 node forwards fragments.** HDTN's primary block codec handles them, but its bundle
  loader rejects them.
- ION took two to three times as long as the link requires. Its timers have a resolution of one second; the
  cause was not isolated.
- ION stores a sequence number, a fragment offset and a total length in 32 bits (read in its source). The first
  answer was to carry their high halves in the chain block. Encapsulation made that unnecessary, and it was removed.

## Authentication

The first version left file data unauthenticated, on the argument that the signed SHA-256 catches any forgery. It
does, but too late: a forged fragment is consistent with its own chain states, so a station signals custody of
it, and the source may then evict the true bytes. Each bundle on a plain link now has a tag under the pair key.

## Reading the engine against RFC 5326

The engine was written from notes and tested against HDTN and ION. A later reading of the RFC's text found four
mismatches that neither peer had exposed, and all were fixed.

| Section | Mismatch |
|---|---|
| 3.2, 9.3 | Zero serial numbers, equal bounds and descending claims were accepted. |
| 6 | A cancellation that a later checkpoint caused again had `SYS_CNCLD`, not its first reason. |
| 6.11, 6.13 | The limit on reports cancelled with `RXMTCYCEXC`, not `RLEXC`. |
| 6.19 | After a sender's cancellation, the last report of a delivered block was still repeated. |

The deliberate differences are in docs/interoperability.md.

## Codec cost

Encoding or decoding a fragment takes about 1 us, plus 24 us for the CRC-32C of 1 MiB in cache. The payload CRC
repeats what the hash chain checks. It stays because at that price it lets Wireshark and relays verify reassembly.

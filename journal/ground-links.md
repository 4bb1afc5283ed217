# Ground links: TCP or our own UDP protocol

## Problem

Ground links used the space link's protocol with delay-based rate control, and had never been compared with TCP. Beside one TCP
flow either side starved, and behind a NAT nothing arrived, because a gateway sent to the configured address.

## Measurements

`benchmarks/ground_links.py --jobs 9`, three runs on an otherwise idle 32-core machine: three network namespaces, `tbf` at
100 Mbit/s, a round trip of 20 ms, and 16 s after a warm-up of 4 s. The figures are ranges of Mbit/s stored at the gateway.
Parentheses hold the competing iperf3 flow. The fair share is 48.

| Condition | UDP (`compact`) | TCP with CUBIC | TCP with BBR |
|---|---|---|---|
| Alone | 95 to 96 | 96 | 92 to 95 |
| Beside CUBIC, queue of 10 ms | 93 to 94 (2) | 49 to 63 (34 to 47) | |
| 30 ms | 85 to 86 (11 to 12) | 55 to 63 (33 to 42) | |
| 100 ms | 64 to 65 (30 to 31) | 60 to 72 (25 to 37) | |
| Beside BBR, queue of 10 ms | 12 to 21 (75 to 83) | | 35 to 63 (33 to 61) |
| 30 ms | 29 to 35 (60 to 66) | | 48 to 54 (41 to 48) |
| 100 ms | 42 to 61 (36 to 55) | | 48 to 51 (44 to 48) |
| 0.1% loss | 96 to 97 | 20 to 25 | 95 |
| 1% loss | 96 to 97 | 6 to 7 | 95 |
| Round trip of 200 ms | 95 to 96 | 74 to 96 | 77 to 78 |
| A NAT that forgets every 4 s | 0 | 91 | 93 |
| 1 Gbit/s without segmentation offload | 958 to 960 | 926 to 953 | 407 to 440 |
| There, the gateway's CPU s/GB | 3.4 to 3.6 | 2.6 to 3.1 | 5.0 to 5.5 |
| There, the station's CPU s/GB | 8.7 to 8.8 | 7.7 to 7.8 | 4.3 to 4.8 |

A process is charged for the router's work on the packets that it sends, but not when a pacing timer sends them, so the CPU rows
compare only roughly. We did not find out why BBR is slow without offload; its timer for each packet is the suspect.

## Choice

TCP is the default. It is never below half of its fair share, works behind a NAT, and costs no more CPU. The UDP protocol is better
under loss and at long round trips, so it stays behind `ground_protocol`.

| Decision | Alternative | Why it lost |
|---|---|---|
| The host's congestion control | Always ask for BBR | Debian does not load it by default, and the operator knows what shares the backhaul. |
| Pairs with a relay address stay on UDP | TCP everywhere | Existing files name UDP emulators and modems there. |
| Our session cipher on records | TLS with a pre-shared key | A second cipher stack, and randomness that the simulator cannot seed |
| Rate and round trip from our own acknowledgments | `TCP_INFO` | It ends at a proxy, and the simulator has none. |
| A fluid model of TCP in the lab | Real TCP through TUN devices | The lab runs without root. It therefore shows neither slow start nor congestion loss. |
| No fallback to UDP | Try both | Both ends must agree on one contact, and each partition would end in a switch. |

None of these alternatives was built.

## Wrong guesses

- **Any timeout below 1.5 s will do.** With statuses every 0.5 s, a partition closed a busy contact about 0.7 s later than over UDP. An
  orbital node then took a partitioned station for a dead one, and `stale_plan` had 3.7% duplicates instead of 0.3%. Statuses every 100 ms
  around bundles removed them.
- **A free UDP port is free for TCP.** With 3,000 client connections in `TIME_WAIT`, 10% were not, and a test hung, probably because both
  ends had such a port. A node that cannot listen now keeps connecting outward, and our HTTP clients set `SO_REUSEADDR`.
- **10 ms of unsent data is enough.** On a machine with a load of 70, one run got 9 Mbit/s beside BBR. The kernel wakes a writer only at half
  of the limit. It is now 40 ms; that change was not measured by itself.

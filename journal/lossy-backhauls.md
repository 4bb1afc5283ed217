# Lossy backhauls

**Problem.** With Debian's CUBIC, a backhaul of 50 Mbit/s carried 4.8 Mbit/s at 150 ms and 0.1% loss, and 0.4 at 600 ms and 1%.
Our test hosts default to BBR, which hid it. The default must also be fair to other TCP flows, and work behind a NAT.

`benchmarks/ground_links.py --jobs 14`, one run on an idle 32-core machine, in Mbit/s. Parentheses hold a competing CUBIC flow.

| Condition | CUBIC | Our UDP protocol | BBR while loss is random (chosen) |
|---|---|---|---|
| 50 Mbit/s, 150 ms, 0.1% loss | 4.8 | 47.8 | 46.4 |
| 50 Mbit/s, 600 ms, 1% loss | 0.4 | 47.1 | 43.0 |
| Its first 20 s | 0.8 | 44.2 | 13.6 |
| With Debian's buffer limits | 0.8 | | 15.3 |
| 100 Mbit/s, 20 ms, shared queue of 10 ms | [Earlier](ground-links.md): 49 to 63 (34 to 47) | Earlier: 93 (2) | 61 (35) |
| 30 ms | 55 to 63 (33 to 42) | 85 (11) | 69 (27) |
| 100 ms | 60 to 72 (25 to 37) | 64 (30) | 38 (58) |
| 30 ms, with 0.1% loss | 22 (23) | | 85 (10) |
| 50 Mbit/s, 150 ms, shared queue of 10 ms | 28 (17) | | 25 (17) |
| 100 ms | 32 (16) | | 36 (12) |

Two simpler options, with iperf3 (`experiments/tcp-options/measure.py`, one run on a loaded machine):

| Option | 150 ms, 0.1% | 600 ms, 1% | Shared queue of 10 ms |
|---|---|---|---|
| Always BBR | 44.8 | 42.2 | 90 (3) |
| Eight CUBIC connections | 28.0 | 4.2 | 84 (10) |

The UDP protocol would need a loss response and NAT traversal, and both ends of a pair must change to it together. A socket's
congestion control is the sender's own choice, so it needs no wire change.

## The rule

A full queue raises the round trip before it drops a packet; random loss does not. Three successive loss episodes with less than 4 ms of
queue select BBR. BBR's own losses say nothing about the path, so the host's default returns after 400 round trips and repeats the test.
The package loads `tcp_bbr`, which any process may then select, and now applies its buffer limits at installation instead of the next boot.

A gateway that only received had no round trip estimate, so its timeout was 1 s, less than one retransmission can take at 600 ms. It now uses the kernel's
round trip, and counts segments that arrive out of order as hearing the peer. With a gateway on 23e9e9e, a new station
carried 46 Mbit/s at 150 ms, but only 10 at 600 ms.

## Weakness

On a path with both random loss and a competing CUBIC flow, that flow keeps less than half of what the loss allows it (10 of 23; 5 on a loaded
machine). Staying with CUBIC there leaves over half of the link unused.

# TCP in the largest lab fleet

With partitions, 1,024 x 128 x 8 ran far worse over TCP than over UDP. A station that is cut off searches all other stations, and started an attempt to each
every 400 ms. The lab's relay connected every attempt to its target, and kept both sockets until the partition ended. It now connects only when
no partition intervenes, closes abandoned attempts, and has the priority of the UDP emulator. Stations overlap two attempts instead of 13.

`faults_1024_tcp` and `faults_1024_compact`, one run each:

| Relay | Nodes | The lab's descriptors | Downlink | Uplink | Last byte to visible, p99 |
|---|---|---|---|---|---|
| Old | Old | 20,000 | No report | | |
| Old | New | 19,602 in the last sample | No report | | |
| New | Old | 15,983 | 0.866 | 0.762 | 11.2 s |
| New | New | 11,374 | 0.858 | 0.752 | 11.3 s |
| UDP | | 6,078 | 0.865 | 0.744 | 11.9 s |

So the relay was the cause. The p99 is the 12 s partition itself. At 256 x 48 x 4 the old code had 14,000 sockets, and no loss of efficiency.

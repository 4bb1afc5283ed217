# Fleets of real processes on one machine

The scenarios come from `benchmarks/generate_scale_scenarios.py`. Each figure is one run on a 32-core virtual
machine. No run broke a promise.

## 100 contacts at one station

The simulator gave a downlink efficiency of 0.947, but real processes gave 0.06 to 0.29 on a machine with a load
average of 60 to 100. The first guess, the disk, was wrong: tmpfs gave 0.06 too. The station's link counters
showed round trips of 1.5 s and 70,000 drops at its socket. At 12 Mbit/s a 1 ms pacing batch is a single
datagram, so the station got 100,000 of them a second, and it read only 16 between rounds of 100 links' timers.

Slow links now batch for up to 4 ms, and the event loop keeps receiving for up to 1 ms. With both, on an idle
machine, four runs gave 0.921, 0.849, 0.959 and 0.951. The two changes and the idle machine were not measured
separately.

Later runs found the cause: the station's one event loop has little headroom. On an idle machine three runs gave
0.954 to 0.959, which is the simulator's figure. Beside other work the loop
was at 100%, 19 MB waited in its socket, and runs gave 0.52 to 0.88. Its profile is flat (receiving system calls
13%, sending 10%, decryption 5%) except for `ShardCache::update_demands`, 8.4%. A refresh that was due in 1 s shared
its set of nodes with updates that were due at once, so each update recomputed all 100 nodes. With a separate timer
it takes 0.7%. More contacts or higher rates need a second loop or a second station process.

The station's peak of about 400 MiB came partly from keeping 4,096 symbols (6 MB) for each contact. Only a blind
sender's interleaved repair blocks need that many, so it now applies only while the peer sends blind.

Neither change showed in the totals. Three runs after both, on a host with other tenants, gave 0.72 to 0.94 down and
0.65 to 0.87 up, in 307 to 418 MiB. The uplink had been 0.875 to 0.894 on a quiet host; the cause of that drop was
not isolated.

### The host withholds CPU time

A saturated loop was only part of the explanation. Runs that also read the steal time in `/proc/stat` gave, over several
builds and one run each:

| Cores withheld by the host | 0.15 | 1.0 | 1.8 | 2.8 | 5.4 | 6.7 |
|---|---|---|---|---|---|---|
| Downlink | 0.959 | 0.955 | 0.925 | 0.904 | 0.838 | 0.708 |
| Uplink | 0.905 | 0.899 | 0.845 | 0.869 | 0.860 | 0.822 |

One such link alone gives 0.956 to 0.962 and 0.911 to 0.928 in the simulator. So the uplink had not regressed. But the
loop is 85% busy, and one run gave 0.915 with only 0.4 cores withheld. Its profile is flat: 7 to 8 µs for each packet,
30% of that in socket calls.

Consecutive runs hide changes of 5%, so the builds below ran at the same time, with 50 contacts each on tmpfs, twice.

| Change, each by itself | Station's CPU s/GB | Kept |
|---|---|---|
| No link poll after a data packet, and the source address orders the keys to try | -4 to -6% | Yes |
| Fragments of 100 ms instead of 50 in long passes | -10 to -12% | Yes. An urgent push at 40 Mbit/s waits a median of 36 ms instead of 22. |
| Reading the socket every 4 ms, and sorting the datagrams by source for the cache | -4 to -5% | No: about 90 lines, and at 100 contacts the uplink fell by 0.002 to 0.010 |
| Huge pages for the whole heap | -3% | No: idle nodes would grow |
| No fast bins in `malloc` | +1 to -3% | No |
| Batches of 8 ms on slow links too | +1 to -2%; senders -18 to -25% | No: a delay step at 24 Mbit/s fell from 0.956 to 0.947 |

With the first two and [the burst after a stall](rate-control.md#restoring-the-queue-after-a-stall), alternately, on disk:

| | Downlink | Uplink | Loop busy, % | Station's MiB | Cores withheld |
|---|---|---|---|---|---|
| Before | 0.958, 0.911, 0.915 | 0.905, 0.885, 0.894 | 83, 91, 85 | 350, 451, 412 | 0.2, 1.5, 0.4 |
| After | 0.959, 0.948, 0.959 | 0.903, 0.891, 0.907 | 78, 83, 78 | 282, 378, 299 | 0.1, 1.9, 0.2 |

The uplink's last 0.015 was not isolated; with 50 contacts on tmpfs it gives 0.917. With 160 contacts the downlink fell to about 0.5,
both before and with the first change. That many need more than one loop.

## 1,024 x 128 x 8

On an idle machine, with about 250 simultaneous contacts:

| Push load | Stores on | Downlink | Uplink | Push p50 over ideal | CPU idle or waiting for I/O | I/O pressure |
|---|---|---|---|---|---|---|
| 4 times the normal mix | disk | 0.687 | 0.638 | 1.36 | 14% | 84% |
| 4 times the normal mix | tmpfs | 0.895 | 0.732 | 1.26 | 5% | 1% |
| The normal mix | disk | 0.910 | 0.843 | 1.05 | 18% | 33% |
| 48 x 12 x 3, 4 times the normal mix | disk | 0.911 | 0.844 | 1.02 | | |

So the first limit is the one disk that 1,160 nodes sync to, and the second is the machine's CPU, more than half of it
in the kernel. A real fleet shares neither. At 4 times the mix, the nodes used 217 CPU s for each GB delivered,
against 304 for 48 x 12 x 3. These links run at 1/50 of the real rates, where wake-ups cost more than bytes.

One cost does grow with the fleet. Search beacons have a bounded total rate, so the slowest start-up of a contact
was 4 to 5 s at this size, against 0.16 s with 48 nodes, and a 4 s pass can be missed altogether.

### Searching for contacts

A node with transfers and no contact now tries every station within 2 s. That is 64 beacons a second, the rate of a
node in a fleet of 48 x 12. Other nodes keep 8 s, so idle CPU is unchanged. The slowest start-up of real processes
fell to 2.2 s, and the orbital nodes' control bytes rose from 75 (simulated) to 159 MB for each GB. With that,
stores on disk gave 0.912 down and 0.833 up, and stores on tmpfs 0.924 and 0.850.

The guess that the low uplink figure comes from the fleet's size was wrong. Before this change the simulator gave
0.924 and 0.847 at this size, and 0.907 and 0.864 at 48 x 12. Passes that were missed or found late cost 0.012 of
the uplink. The rest is about 27 kB for each pass of 5 s at 0.4 Mbit/s: headers, feedback and the segment that the
cutoff leaves incomplete.

At true scale most search beacons go to stations that the plan puts hours away. The interval for such a station is
now 1/1,000 of the distance to its nearest window, up to 1.5 s. Drift of a minute, a missing plan and an expired plan
are found as fast as before. A pass that a valid plan omits loses up to 1.5 s of its 6 to 10 minutes.

### Control bytes

The first count, in simulation, gave 294 MB for each GB at 48 x 12 x 3 and 199 at 1,024 x 128 x 8. These figures are
large because the links run at 1/50 of their rates and passes are 100 times shorter, while the timers are real. The
`fleet_destroyed` scenario, at 1/10, has 44.

A count by type in 256 x 32 x 8 showed 414,000 small ground packets beside 298,000 data packets. Each control
message selected the 10 ms report interval, and then 200 ms for a second: about eight reports. It now gets one,
which leaves 246,000. The commonest remaining messages are the stations' routine audits. The gateways' share grows
with their number, because each mirrors its statuses to all the others.

## Latency with every push finished

The fleet scenarios ended 48 s after the last submission. Rows that were unfinished for both senders then made the
p99 ratio 1.00. They now run for 240 s, and `pending_push_count` is 0. The brief's pulls exceed the uplink, so they
never all finish.

With 129 pushes, p99 is the second slowest. The ideal sender has no headers, so a file that just fits its pass needs
the next pass here, 30 s later. In the simulated `fleet_destroyed` that happened to three or more files, and the
ratios were 1.014 (p50) and 1.025 (p99). Real processes on a machine with a load average of 30 gave 1.02 and 1.22.

## Idle nodes

The target is 0.3% of a core and 20 MiB. One run of 1,024 x 128 x 8 with no passes and no transfers gave 1.0% for
a station and 7.5% for an archive node. Three further runs did not reproduce that, and its cause is unknown. The
first guess, extra report requests, did not apply to them: each of an archive node's 135 contacts sent 121 to 137
bytes a second, which is 2 keep-alives. They did show three kinds of waste:

- The timer for a peer's overdue deadline fires even if the report has arrived, so each contact woke the node
  once more for each keep-alive. On unused ground links that deadline is now rounded up to a common 25 ms tick.
- Each contact has a 16 KiB replay window. Growing it with the packet number saved 2.1 MiB on a new archive node, but only
  for the first hours of a contact, and it failed the test for flat memory over empty passes. It was reverted after these runs.
- A node that had run no job never trimmed its heap after start-up. It now does: 1.3 MiB less on a station.

The three were measured together, and each gain is attributed by its mechanism. Each figure is the median of a
role's nodes over 6 s, from `/proc/PID/task/*/schedstat` and `VmRSS`. The versions ran alternately, with a load
average of 35 to 55.

| Role | CPU before, % | CPU after, % | Wake-ups a second before | After | MiB before | After |
|---|---|---|---|---|---|---|
| Orbital | 0.07, 0.07, 0.08 | 0.07, 0.08, 0.08 | 4 | 3 to 4 | 18.1 | 18.1 |
| Station | 0.19, 0.19, 0.21 | 0.16, 0.19, 0.14 | 30 to 33 | 15 to 23 | 19.9 (largest 20.2) | 18.6 (largest 18.9) |
| Archive | 1.61, 1.54, 1.68 | 1.22, 1.36, 1.58 | 237 to 267 | 112 to 149 | 24.1 | 21.9 |

An archive node still missed both targets. Suspending the socket for 5 ms after each small read cut its wake-ups
to 26 a second, but its CPU only to 1.10% (one run), and it delays control messages, so it was dropped. What
remains is 270 packets a second in each direction: in a profile of 1 x 128 x 8 before these changes, `sendmsg`
alone took 41% of 1.3%. Reaching 0.3% needs fewer keep-alives, which means slower failure detection or fewer
permanent contacts.

### Dormant contacts

| Option | Why not |
|---|---|
| A longer keep-alive interval everywhere | It would have to be 4 s or more, and takeover must take at most 3 s. |
| Stations contact gateways only on demand | An open contact is how both ends know who is reachable, and a pass would begin with a search. |
| Gateways watch each other and tell the stations | It misses one-way partitions, and fleets with one gateway. |
| **Slow keep-alives only while the station holds no transfer** | Chosen. |

A station with transfers behaves as before. One without them has nothing to take over, and its next packet starts
the usual timeout. Gateways keep two keep-alives a second between them. The cost is up to 1.5 s for the first
transfer within 9 s of a gateway's failure. A gateway that starts beacons to all stations, which would otherwise
take that long to notice.

A new frame flag was the first design, but 0.1.0 rejects unknown flags. So an end offers dormancy by announcing an
interval of 505 ms, which 0.1.0 accepts and never announces.

### Memory

Freeing the replay windows of unused contacts gained little. A heap profile showed 16 KiB for each contact, spread
over sixteen empty containers, and removing all of those would have left about 20 MiB. Most of a node was mapped
libraries, and a quarter came with libcurl (GnuTLS, LDAP, Kerberos and others), which a node needs only for S3. It
is now loaded on first use. An S3 gateway still pays for it. Dropping clean library pages with `madvise` would have
lowered the figure and saved nothing.

`benchmarks/idle_fleet.py`, medians of one run each:

| | Orbital | Station | Archive |
|---|---|---|---|
| Dormancy and small replay windows | 0.05%, 18.0 MiB | 0.02%, 18.3 MiB | 0.14%, 21.7 MiB |
| And libcurl on first use | 0.05%, 13.8 MiB | 0.02%, 14.1 MiB | 0.18%, 17.5 MiB |
| The same on an idle machine | 0.03%, 13.7 MiB | 0.01%, 14.2 MiB | 0.10%, 17.6 MiB |

### A set of all ids for each satellite

Each `InboxLossDetector` later got its own set of the other nodes' ids, to filter the catalog on a worker thread. No test had more than a few nodes, so the square showed only when a gateway
was started alone with 128 stations, 8 gateways and N satellites in its cluster file. The detectors now share the set that `PullLogLocator` already had. Looking the ids up in
the cluster itself would race with a reload. Three alternating runs each, 15 s after the start, on 4 busy cores:

| N | Before, MiB | After, MiB | Start before, s | Start after, s |
|---|---|---|---|---|
| 48 | 31 | 30 | 0.1 to 0.2 | 0.0 to 0.2 |
| 1,024 | 96 | 42 | 0.4 | 0.2 to 0.3 |
| 10,000 | 4,786 to 4,787 | 147 | 10.7 to 11.8 | 0.9 to 1.6 |

What remains is 12 KiB for each satellite. `test_memory_of_a_gateway_is_linear_in_the_node_count` starts a gateway with 3,000.

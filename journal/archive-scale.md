# The archive on separate machines

These runs follow those of [fleet-checks.md](fleet-checks.md) and use the scripts of `benchmarks/fleet/`. The machines are
virtual, on shared hosts, and joined by user-space tunnels. Senders and gateways have 8 cores. MinIO, without parity, runs on
4-core machines. Rates are in Gbit/s.

## Ingest by gateway count

**Problem.** Eight gateways had reached 46% of linear, for an unconfirmed reason.

The tunnels alone, with plain TCP from 16 senders at a round trip of 80 ms:

| Receivers | 1 | 2 | 4 | 8 | 8, an hour later |
|---|---|---|---|---|---|
| Receiving | 3.2 | 6.5 | 13.2 | 27.9 | 23.7 |
| Also relaying to the MinIO machines | 3.0 | 4.8 | 10.6 | 21.0 | 20.0 |

So the receivers' tunnels scale. Earlier, 12 stations had carried every byte through their tunnels twice. Now each of 16 senders runs a
station and its orbital nodes. With no change to the product, version 0.1.0 then gave 3.04 for one gateway and 21.1 for eight.

With 48 orbital nodes, a gateway of eight hears as few as five stations, and one pair of machines carried about 0.5. So the series uses 128:

```sh
configure_fleet.py --orbital-count 128 --no-emulator --downlink-mbps 1200 ...
run_clients.py --large-files --max-push-bytes 64000000 --pull-mbps 0 --duration 20 --push-mbps M ...
check_records.py --window 8 20 ...
```

M is 26 times the gateway count for directories and 22 times for S3, about 1.8 times what they take. The build is commit ae70bc4,
apart from the length of a new gateway's history. The last two directory runs of one gateway used a9feac1.

| Gateways | A local directory each | Of linear | MinIO on 32 machines | Of linear |
|---|---|---|---|---|
| 1 | 2.12, 2.45, 2.54, 2.67 | | 2.35, 2.09, 2.42 | |
| 2 | 4.82, 4.42, 5.05 | 89% | 3.88, 4.12, 4.45 | 86% |
| 4 | 10.26, 9.88, 10.10 | 94% | 8.57, 9.06, 8.14 | 89% |
| 8 | 20.32, 19.27, 18.88 | 91% | 15.97, 16.94, 16.40 | 85% |

Each percentage is the mean over the best single gateway. Separate directories are not one archive; they measure the gateways alone.
Runs ended at a fixed time, the larger ones with up to 5% of their files pending and 13% not hashed. No digest or order was wrong.

**The limit is each gateway's tunnel.** A gateway used 1.0 to 1.5 of its cores, and its event loop under half of one.

**These are capacities, with every gateway overloaded.** Rendezvous hashing ignores load, so a fleet drains only as fast as its
busiest gateway. Computed for these node ids, with every eighth node at four times the rate:

| Orbital nodes | Nodes on each of 8 gateways | Busiest gateway's load over the mean |
|---|---|---|
| 48 | 5 to 8 | 1.58 |
| 128 | 9 to 22 | 1.55 |
| 1,024 | 114 to 136 | 1.13 |

Accordingly, eight directories averaged only 10.5 from the first submission to the end of a run. Bounded-load hashing was not built: it
moves more than a lost gateway's share, and old and new stations would disagree.

One fault was ours. If congestion dropped the first MTU probes, a station stayed at 2,000-byte packets for the whole contact, and a
gateway received 67,000 packets a second instead of 37,000. The search now repeats. It was blamed for a rate of 2.09, wrongly: the
same machine gave 2.12 afterwards, while its host withheld 1.4 cores. The series was restarted after that fix.

**Extrapolated, not measured.** At these rates and an imbalance of 1.13, 31 Gbit/s needs about 17 gateways on S3. Without tunnels,
`data_path.py` moves a file from a station through one gateway, read-back included, at 5.9 to 7.1 (version 0.1.0, alternately: 3.4 to
7.4), which would need about six.

## 48 x 12 with machines destroyed

The orbital nodes and their emulators ran on 16 machines, each station on a 4-core machine, four gateways on their own, and MinIO on 16.
Round trips were 80 ms from station to gateway and 120 ms between stations. The busiest station's machine was destroyed after about 40 s,
and the busiest gateway's 35 s later.

```sh
configure_fleet.py --orbital-count 48 --gap 1 ...
run_clients.py --large-files --max-push-bytes 300000000 --push-mbps 60 --duration 120 ...
check_records.py --window 30 120 ...
```

| Seed | Offered | Ingest | Push p50 and p99, s | Last push visible, s | Violations |
|---|---|---|---|---|---|
| 8101 | 3.72 | 3.63 | 9.0, 36 | 159 | 0 |
| 8104 | 3.94 | 3.58 | 8.6, 36 | 138 | 0 |
| 8106 | 3.91 | 3.80 | 9.2, 53 | 165 | 0 |
| 8105, with 45 orbital nodes | 3.68 | 3.37 | 9.5, 54 | 167 | 0 |

Seed 8101 ran shortly before commit c43f3f8, and the others on ac3cec9. Two runs were void. Seed 8102 started 50 s late and was stopped
early. With seed 8103 the gateways started before MinIO and exited.

With seed 8104 an `obt put` still waited five minutes after its gateway was destroyed, which kept three orbital nodes out of the next run.
Two more hung with seed 8106. No check reports that, because a shard is stored before its pull is submitted.
TCP sends no keep-alive probe while data awaits acknowledgment. Commands now also set `TCP_USER_TIMEOUT` to 90 s. In a network namespace
whose interface went down during the upload, the command then failed after 95 s.

## 31 Gbit/s for ten minutes

Questions for separate machines:

1. Does one archive take 31 Gbit/s for ten minutes, with retention running and gateways killed, and at what share of linear scaling? One machine runs the senders, the gateways and the store on the same
   32 cores, and its disk holds 15 s of that rate.
2. Does a power loss, which drops unsynced writes, lose anything that a satellite, station or gateway has acknowledged? A killed process keeps its page cache, so one machine cannot show that.

The second question and the rate of one gateway need only a small cluster, which then grows for the first.

### Method

Each sender has 8 cores, a station and 8 satellites, 80 ms from the gateways, which have 8 cores too. Every eighth satellite has four times the traffic, and says so with `traffic_weight`.
MinIO runs without parity on machines of 4 cores, each of which is one erasure set. Files have 100 to 200 MB and are incompressible. The load exceeds what the archive takes, and each client stops at 3 pending files for each unit of weight.

```sh
configure_fleet.py --orbital-count 160 --no-emulator --traffic-weights --downlink-mbps 1200 --mtu 9000 ...
obt retention set --keep 2 --older-than 20s ...
run_ingest.py --push-mbps 165 --duration 630 --hash-fraction 0.02 ...
check_ingest.py --window 25 625 ...
```

`run_clients.py` could not make this load: it polls every gateway about every satellite. `run_ingest.py` follows only the satellite's events, and then reads each object's size, SHA-256 metadata and
modification time from the bucket. It hashes 2% of them, since reading all would double the traffic. The time has a resolution of 1 s, so a swap within one second shows only in the sequence numbers.

### First attempt: 26 Gbit/s

| Gateways; store machines | Seconds | Gbit/s | For each gateway |
|---|---|---|---|
| 1; 4, on two different machines | 35; 40 | 2.57; 2.40 | |
| 15; 40, three gateways killed for 30 s each | 600 | **26.2** | 1.75, or 70% of linear |
| 15; 40, with erasure sets of four machines | 68 | 23.8 | 1.59 |

All 14,196 pushes of the long run became visible in order. Retention deleted two before their client had inspected them, 20 s after their publication.

No machine was busy: gateways used 2.2 to 3.4 of their cores, and stores 1.2 to 2.7, while the hosts withheld up to 3.1. Every gateway had a backlog of about 7 GB, so the store was the limit.
All parts of a file go to one store machine, and a gateway has two or three files in flight, so a third of the machines idle while others have two files. I expected wider erasure sets to even that out.
They were slower, because each part then waits for the slowest of four machines.

**Retention fell minutes behind, and the store filled.** It deleted 71 files in the first minute, in which 1,200 were published. All gateways append to one deletion log, and each attempt listed the restore claims
between its read of the log's end and its append. On 40 machines that listing took 0.5 to 2.6 s, against 0.1 s for a read. So one of 15 gateways won about every two seconds, and each got a turn every 10 to 70 s.
A restore announces itself by an empty record, so a loser that finds only deletions before the new end now appends without another listing. One MinIO process lists in a millisecond, and had hidden this.

### Second attempt: 32.4 Gbit/s

The same job ran on be69e2a9, with that change, 22 senders, 17 gateways and 64 store machines. It offered 39 Gbit/s, and retention spared files for 60 s. It is one run.

| | |
|---|---|
| Visible in 600 s | **32.4 Gbit/s**, or 350 TB a day. The worst 30 s had 30.0. |
| Of linear | **77%**, against a target of 85%: 1.91 for each gateway against 2.49 |
| Faults | Three gateways were killed for 30 s each. The slowest minute followed the second kill. |
| Accepted to visible, in this overload | p50 7.7 s; p99 84 s |
| Retention | It kept up: 1,200 to 1,800 files a minute. The fullest store machine kept 6 GB free. |
| Checked | 17,268 of 17,280 pushes became visible, in order and with the right size and digest; 339 were hashed. **The other 12, all of one satellite, did not.** |

No gateway's backlog exceeded about 4 GB now. The two slowest carried 1.35 and 1.39, and their hosts withheld 3.1 and 3.4 of their 8 cores; the five fastest carried 2.2 to 2.5. Weights follow a satellite's traffic, not a gateway's speed, and
`gateway_slow` needs a factor of four. So a slow gateway's satellites wait, and the others offer no more than their share. The share of linear thus includes the machines' differences; the run does not separate them from the product's.

**One satellite stalled.** A gateway was killed during `CompleteMultipartUpload`. MinIO, with two drives to a set and no parity, then had the upload on one drive only, and answered `SlowDownRead` to every completion,
from two gateways, for the remaining ten minutes. Both listed `publication_blocked`, and the satellite kept its data.

I first made a gateway abort and repeat an upload after four failed completions. Its test with a proxy passed. Then I rebuilt the real state on two local MinIO processes, by removing the upload from one drive:
the abort gets the same 503, so that change would not have helped, and I dropped it. Giving the upload up without an abort is unsafe, since a paused gateway could still complete it after its sequence number has gone to another file.
The sound way is to upload the same file again under the same intent, but a gateway that resolves an intent need not have the payload. It stays a known issue.

### What 1.3 PB a day takes

That is 120 Gbit/s. These follow from the second attempt's costs, and are not measured.

| Part | Measured | At 120 Gbit/s |
|---|---|---|
| A gateway's CPU | 1.0 core at 1.95 Gbit/s, or 4.1 s/GB | 62 cores, so 2 on each of 32 gateways |
| A gateway's disk | Each byte is written once | 470 MB/s on each of 32 |
| A gateway's network | Each byte in and out once. The tunnels limit it to 2.5 Gbit/s here. | 3.75 Gbit/s each way on each of 32; with these tunnels, 63 gateways |
| MinIO without parity | 0.6 cores at 0.5 Gbit/s | 145 cores, and 1,800 parts a second |
| The deletion log | 1.5 records a second from 17 gateways | It is shared, and takes about one record in three round trips to the store. Records grow instead, up to 1,000 files. |

### Power losses

Four satellites, four stations and two gateways ran on five machines, with MinIO, the emulators and the clients on others. Every 6 s one machine or a whole role lost power, 27 times, under `run_clients.py --ground-orders --retention`.

The first run (seed 11101, 1,533 submissions) lost, damaged and reordered nothing. By my error one gateway had no archive id, so four ground requests got no answer. It found two things:

- **A gap in the wrong position.** After a satellite's restart, an abandoned pull used its sequence number before an earlier pull. Pulls now rank by ticket.
- **The checker predated the partition.** A gateway omits a satellite's finished pulls while their owner is down, and says so in `warning`. The checker now accepts that, except in its last poll.

The second run (seed 11201, 938e5f60) had the archive id everywhere, and the release's code. With 27 power losses, which restarted 105 nodes, and 2,719 submissions, it had no violation.

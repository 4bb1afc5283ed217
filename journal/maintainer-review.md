# Reviewing the API, the command line and the lab

Earlier reviews skipped `lab/` and most of `cli/`, and left four known faults. This one read those layers, `api/`,
`config/` and `plan/`, then used the product from its manual and on scenarios that it had not been tuned to.

## Known faults

| Problem | Options | Result |
|---|---|---|
| Without a free descriptor, `accept4` fails, the listener stays readable and the loop spins | Close a spare descriptor to accept and drop the client; or suspend the listener | Suspend for 100 ms. A worker thread could take the spare, and a client in the backlog is served later instead of reset. |
| Hand-written URL decoding | libcurl, which maps about 25 libraries; uriparser, 96 kB | uriparser. Idle medians were 12.9 to 13.5 MiB before and 12.8 to 13.4 after (`idle_fleet.py`, 8 x 4 x 2, three alternating runs). |
| No test of the 90 s upload timeout | Wait 90 s; or make it a parameter of `HttpClient` | The test uses 1 s. Its first version sent a chunked body and hung: such a body first waits 60 s for `100 Continue`, with nothing unacknowledged. |
| SHA-256 uses OpenSSL's deprecated API | | Kept. Only `Sha256Hasher` calls it; `hash-chain.md` has the alternatives. |

The new tests of the listener, the timeout and manifest lists each failed with that mechanism removed.

## Silent misreads

- CLI11 parses integers with base 0, so `--priority 010` was 8, and `--limit -1` wrapped. Options now use the parsers of the files.
- A CSV row whose first cell was a failed formula, such as `#DIV/0!`, was skipped as a comment. The only sign was an
  `abandon` event whose row number had become too large.

## The bound on manifest lists hid a branch

A station answered a manifest query with its lowest ids, about 300 of them. After a wipe and a clock step of one hour
back, the lowest ids are the newer branch. With 100 files on each branch behind a partitioned station, all became visible.
With 1,000 on each, the newer branch overtook the older: 978 of 2,000 became visible, and the stream stayed blocked.

| Option | Outcome |
|---|---|
| Send every manifest in several lists | Not built: the first push after every boot would copy the whole backlog's manifests. |
| Add the last manifest of each branch | Not built: the gateway takes it for a branch root, so an ordinary backlog could wait for the next contact. |
| Put the first root of each process first | Chosen: 2,000 of 2,000. |

It first looked like a stall, with 16 files visible after 28 s of contact. The gateway confirms only 16 ids for each
report of the orbital node, so that case needs about 80 s of contact.

## Dead code

cppcheck 2.10 fails on chrono literals and then calls everything that those files use unused. A build with
`-O0 -ffunction-sections`, compared by `nm` with its libraries, left one function out of `obt`: `SeededRandom::draw_bytes`,
which tests use.

## New scenarios

Real processes on a busy machine, one run each. None broke a promise: 42 written
cases, 120 random ones with two to eight events, and generated fleets of 200 x 7 x 2 and 5 x 100 x 8.

| Case | Downlink and uplink efficiency | Note |
|---|---|---|
| Bursts of 50 packets at 8% loss; 30% loss | 0.960, 0.952; 0.963, 0.917 | |
| No plan; a plan 100 times too slow | 0.913, 0.940; 0.925, 0.863 | |
| MTU 576, 1280 and 9000 | 0.890, 0.843; 0.934, 0.877; 0.986, 0.953 | 8 s passes |
| 2 / 0.1 Mbit/s | 0.936, 0.690 | `feedback_fraction` read 0.21, probably inflated by beacons outside the passes. |
| 4,000 pulls of 4 kB | uplink 0.813 | |
| A clock 30 s ahead, and one of two passes without uplink | downlink 0.476 | The node sends blind at the wrong time, also after an earlier contact. |
| A station partitioned in its pass, then destroyed | 0.955 | Ten pushes waited for the repair timeout of about 100 s while later passes were idle. |
| Rollback of a node that holds 2 GB | downlink 0.630 | The lab paused the node for 5.3 s to copy it. Eight parallel direct readers saved only a fifth (1.8 and 4.9 s against 2.2 and 6.4 s), so `cp` stays. |

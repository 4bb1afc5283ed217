# The promise check before 0.5.0

Earlier checks took resent bytes from the nodes' own traces, and tried the features of 0.5.0 one at a time. This one ran them together on real processes, with a
script that shares no code with the product or its tests. The script is not in the repository.

## Method

- **Fleet.** 4 satellites in a ring, one of them without passes; 3 stations; 3 gateways; a mirror. The stores are directories or MinIO servers, in memory. The script's own
  relay carries every link, with 5% loss, 25 ms of delay, late starts and early cutoffs.
- **Load.** 430 to 830 pushes and 140 to 220 pulls in two minutes, most pushes from one satellite: deltas, deadlines, commits to two outboxes, a group of three ranks with new attempts
  and retention, shared pulls, restores, puts, deletions and abandonments.
- **Faults.** Kills, pauses and disk losses of each role, partitions, cut crosslinks, killed drainers and outages of each store. Twice the primary is destroyed while the mirror lags,
  once with the gateways' disks. Then a mirror is destroyed. The gateways' faults move the ownership of satellites.
- **Record.** Every request and reply, the statuses on satellites and gateways, `groups/G/latest`, `obt risk`, and when each file appeared in a store or an inbox, with its hash.
  The stations' disks are searched each second for a marker that the incompressible files have in every 4 KiB.
- **Controls.** Each run changes its record once for each promise, and that promise must then fail. The search must find the marker on a satellite.

## Resent bytes

The relay counts the bytes that it delivers. One 8 MB transfer at 24 Mbit/s is interrupted halfway. The rest may cost what an uninterrupted transfer of the unacknowledged
size costs, plus 100 ms after the sender's crash. These are the kB beyond an uninterrupted transfer, in 18 runs. The unacknowledged ranges were mostly 500 to 1,200 kB.

| Interruption | Push | Pull |
|---|---|---|
| Cutoff, then another station | 71 to 235 | 50 to 339 |
| Cutoff, then the same station | 79 to 205 | |
| Cutoff of a relayed pass | 117 to 502 | |
| Cutoff in an archive outage | 79 to 196 | |
| The station is killed | 332 to 699 | |
| The satellite is killed | 488 to 763 | 204 to 568 |
| Control: both ground copies are destroyed, so a repair must show | 3,781 to 5,199 | |

**The first limit was wrong.** It had no tolerance, and 5 of about 70 killed stations exceeded it by 31 to 102 kB. In the two that were traced, the next station had received exactly the unacknowledged
bytes, so the excess was link overhead, which a relay cannot tell from ranges. The limit now allows 128 KiB, half a fragment, and the next station's own count must meet the promise without a tolerance.
That exact count covers only pushes after a kill, or a cutoff with another station. For pulls, the same station and an archive outage, the limit is 128 KiB weaker than the first one.

## Results

No run lost or damaged a file, broke a stream's order, left plaintext on a station, or contradicted `obt risk`. One fault broke promises, in 3 of the first 12 runs, and in both runs that then forced it.

**`obt rm` of a push that a promoted mirror lacked**, on a gateway that had kept its disk, made it `abandoned` there and `visible` on its satellite. Once the deleted file was published again for
3 s, and a new mirror kept it. In the same state, the error of `groups/G/latest` advised `obt rm` of a step that returns by itself.
With a build that refuses that `rm` and corrects the error, one run on each store kept every promise.

These outcomes were excused, because the manual states them:

| Outcome | In a run |
|---|---|
| A push without full custody is lost with its satellite's disk | 1 |
| A gateway's status of a push that the mirror lacked goes back to pending or `failed` | 66 to 329 |
| A gateway shows a finished transfer as pending, within 10 s of a fault of a gateway or a store | 0 to 29 |
| `latest` is an error | 18 to 31, of about 100 |
| Only its satellite still lists a pull that finished before a promotion. The manual only implies this. | 0 to 9 |
| A ground request without a reply is retried after a promotion, and refused as a repetition; its file arrives once | 0 to 1 |
| A new disk gets a finished pull again, or refuses it as `lost_with_disk` | 0 to 5 |
| An abandonment comes too late, or fails with the mirror and holds only in the primary | 0 to 2 |

Two checks at once on four busy cores starved the relay. Their transfers were still arriving at the timeout, so those four runs have no verdict.
Not covered: power loss, rolled-back disks, key rotation, `ltp`, nodes of 0.4.0, and real rates and sizes.

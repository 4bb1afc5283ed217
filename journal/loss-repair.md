# Selective repeat, erasure coding, or both

**Problem.** Selective repeat wastes no capacity, but needs an uplink and a round trip for each round of loss.
Erasure coding needs neither, but must be sized for an unlucky block. A model made before any code had
selective repeat near capacity on long passes and at 0.939 to 0.945 on 5 s passes.

Figures are from `link_sweep` at commit 99c184d: the link layer alone, in virtual time, one seed,
1,200/20 Mbit/s, 5% loss, 30 ms. The first two columns are patches in `experiments/link-ablations/`.

| Case | Selective repeat only | Erasure coding only | Mixed (chosen) |
|---|---|---|---|
| 20 s pass | 0.963 | 0.919 | 0.967 |
| 5 s pass that ends as planned | 0.953 | 0.916 | 0.962 |
| 6 s pass, late and cut off | 0.954 | 0.916 | 0.953 |
| No uplink | 0.055 | 0.897 | 0.897 |
| No uplink, bursts of 10 | 0.714 | 0.897 | 0.897 |
| A 4 MiB file on an idle link, median and maximum of 40 | 215 and 340 ms | No result: the run did not finish | 61 and 62 ms |

The mix codes in three cases, and each shows in its own rows: before a planned end (rows 1 and 2), while blind
(rows 4 and 5), and when the link would be idle (row 6). Row 3 is its cost: the repair symbols sent blind at
the start.

## Choices

- **A separate record describes each block.** A longer header on repair symbols would have shortened every
  source symbol by 5 bytes, or 0.3%. The record also lets a block cover scattered retransmissions.
- **The sender does not track what the receiver decoded.** It repeats every lost symbol. The needless repeats
  fall where the link is idle or about to end.
- **Blind passes assume 8% loss**, the top of the usual range. That costs about 0.025 at 5% (calculated), but a
  code sized for 5% would lose many blocks at 8%.

## What failed or was left out

- Blind groups of 150 ms were too short at 24 Mbit/s: 0.876, and 0.793 with bursts. Groups of up to 800 ms
  that shrink toward the planned end give means of 0.882 and 0.878.
- The first version of those longer groups gave 0.03. The sender announced its symbol floor before the repair
  symbols had left, and the receiver discarded the block.
- An unplanned cutoff still wastes about 90 ms. Continuous coding with fewer repair symbols than the mean loss
  would gain about 0.002 on 5 s passes and lose as much on long ones, for 0.3 CPU s/GB (calculated, not built).

## Slow and very lossy links

`link_sweep`, downlink, means of 12 seeds. Each column adds one change. [Short passes](short-passes.md) has the cutoff and the tail.

| Case | Before | Longer reports are repeated as loss x delay rises | Coding before a planned end from 15 KiB a round trip, not 150; margin 1.5, not 2 |
|---|---|---|---|
| 3/0.2 Mbit/s, 8% loss, 40 ms, 3 s | 0.896 | 0.885 | 0.916 |
| 3/0.2 Mbit/s, 5% in bursts of 10, 3 s | 0.946 | 0.946 | 0.933 |
| 3/0.2 Mbit/s, 30% loss, 300 ms, 20 s | 0.803 | 0.867 | 0.882 |
| 60/2 Mbit/s, 30% loss, 300 ms, 20 s | 0.884 | 0.920 | 0.920 |
| 60/2 Mbit/s, 30% loss, 300 ms, 3 s | 0.522 | 0.694 | 0.670 |

These gained nothing consistent: three times as much repetition, coding from 1.5 round trips before the end, a margin that
grows with the loss, and groups that shrink toward the end.

## A fast downlink with a very slow uplink

1,200/0.2 Mbit/s, 30% loss, 300 ms, 20 s, means of 6 seeds. Each of rows 2 to 4 adds one change.

| | Downlink | Uplink | Feedback, kbit/s |
|---|---|---|---|
| Before | 0.485 | 0.377 | 118 |
| A replay window of 5 s, not 1.3 s: a requested report had called all older packets lost | 0.523 | 0.215 | 142 |
| A long answer is not repeated for 3/4 of a round trip | 0.522 | 0.346 | 118 |
| **An old symbol is repeated twice** | 0.654 | 0.269 | 131 |
| The same without row 3 | 0.643 | 0.100 | 178 |
| Instead of rows 3 and 4: twice the symbol span and the memory limits, and half the requests | 0.783 | 0.038 | 193 |

Row 2 includes the longer pacing burst, which alone gave 0.500. The last row needs 512 MiB for one contact, and earlier receivers
would discard symbols. Withholding an answer for 9/8 of a round trip gave 0.478.

At 8% loss the uplink only rose from 0.626 to 0.637. The entropy of the loss pattern is 40 of the 63 kbit/s of feedback.

## Urgent control messages

An unrelated change made the `urgent_file` test fail with 218 ms. Both copies of an earlier control chunk were lost, and the pull
request waited behind it for a timeout of 162 ms. Retransmitting on a gap in the acknowledgments would have saved at most
43 ms (calculated). An urgent message now carries the unacknowledged bytes before it. Of 400 simulated pulls, 1 instead of 4
took over 200 ms. The build before the unrelated change also had 1.

## A wrong byte in repair symbols

A fleet check counted one corrupt fragment without any bit flip. The first suspect, the assembly of partial bundles, was
right in 1,290 seeds of a new randomized test. That test found another fault. When a bundle's bytes fill a symbol exactly and no
bundle follows, its end is a symbol of one byte, and rewriting that symbol wrote nothing. Each symbol that was decoded from its
block then had a wrong first byte. The hash chain rejected those fragments.

# What is at risk

## Problem

The dashboard had one "newest safe checkpoint" for each node: its last visible push of any stream, so a log of 3 bytes hid a checkpoint that
was a day old. Bytes with one copy were one number for the fleet. That number also fell to 0 when a gateway restarted, because a gateway
keeps what a satellite has reported about a transfer only in memory.

## What is a checkpoint

| Option | Result |
|---|---|
| The newest push above a size | Not built. No threshold suits both a small model and a large log. |
| The stream with the largest file | Not built. A finished job with large files would hide the running one for ever. |
| A row for each stream and group | Chosen. Nothing is guessed. A log in the checkpoints' own stream still counts, as it does for `latest`. |

A group has a row on each of its nodes, with the group's newest complete step and that node's bytes and report.

## The order

By the checkpoint's age, every finished stream would precede every live one. By bytes, a satellite that has been silent for days, and so has
no known push, would be last. The default is the time whose work may exist only in orbit: since the checkpoint if newer data is known, and
otherwise since the last report. It misses a job that has stopped saving, so the other two orders are options.

## Unknown is not zero

Each owner sends totals by stream, in a query of its own, because `/v1/status` and `/v1/overview` do not need them. A number is null if the
owner has not answered, is catching up, or has no report of the node. The bytes of a push on which the node has not reported to this process
are `unknown_bytes`, and so is the part of a reported backlog for which no manifest has arrived. Both rank as bytes with one copy.

The fleet's total stayed wrong after a restart, because it had no column for unknown bytes. Storing each report would not have helped a standby that takes over. Without a report,
a push's `single_copy_bytes` now include what no ground node claims: its manifest shows that the satellite has that, and no other copy is known.

## Cost

`list_streams()` with one `list_files()` for each stream was rejected on reading: each call scans the table of categories, which is quadratic
in the nodes. One query now seeks each stream's last entry in the index. Reading, building and sorting 8,192 rows (4,096 nodes, each with a
stream and a rank in one of 64 groups) took 81 to 99 ms of CPU with 16,384 files, and 109 to 112 ms with 327,680 files (-O1, a loaded machine,
three runs each). So the table is built for each request, without a cache. The work grows with the streams that still have a file, and with
the pending transfers. The search for a group's complete step stops after 20,000 members of unusable steps, and then answers "unknown".

# With over 24 pipes, idle pushes were cancelled although memory was free

Found by the `limits` tester, a model, in this round's own fix (`idle_pipes_are_cancelled`).

## How it showed

32 ranks piped 200 kB each into `obt push -`, with a pause of 40 s. Eight failed, while the node used 50 MB.

## Cause

An upload of unknown size reserved 24 MiB before its first byte.

## Fix

It reserves 2 MiB, and more as its data arrives. The largest reservation of a size class may always grow, so that partial reservations cannot deadlock.

## Cost

That upload can exceed the budget by 22 MiB. When the budget is really used up, by 288 pipes or by 24 that have each sent 23 MiB, a further upload still cancels one
that has stalled for 30 s.

## Test

`UploadMemoryTest.ChargesUnknownSizesAsTheyArriveWithoutDeadlock`.

# One slow export took every node past its memory

Found by a model tester, at the limits of 0.6.0. 0.5.0 has it too.

## How it showed

Under 58,000 patches a second, one slow export grew both nodes by 12 to 25 MiB a second. After 168 s each had over 3,700 MiB, on what the sizing page makes a machine of 3,364.

## Cause

A merged-away segment's deletes and patches stayed in memory for as long as any snapshot had it. The limits on old snapshots counted their age, disk and heap, and nothing outside the heap.

## Fix

[They wait on the disk](../journals-on-the-disk.md), which also gives the cost.

## Tests

`OldJournalsTest`, and `PinsTest.snapshotsWhoseJournalsAreOnTheDiskAnswerAsTheyDid` with the weakening `SWAP_FILE_IS_SWEPT`.

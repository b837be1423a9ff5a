# One unread export used up the limit on open files

Found by the model tester of stress, with `ulimit -Hn` at 1,024.

## How it showed

Under steady writes and 380 connections, the primary ended with "Too many open files" after 42 s.

## Cause

Old snapshots were bounded by age, bytes and heap, but not by files. Each merged-away file keeps two descriptors until a checkpoint has passed it.

## Fix

The store may keep an eighth of the limit in files. At three quarters of that it checkpoints at once, and past it the node gives up the older half of its snapshots, whatever its role. Their readers get `too_stale`.

## Test

`DeadFilesTest.aPinThatKeepsTooManyFilesOpenIsCut` fails without the fix.

## Cost

With a limit as low as 1,024 and heavy writes, a snapshot may go inside its lease. With the shipped unit's limit nothing changes.

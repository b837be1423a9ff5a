# Merged-away files stayed far past the limit on pinned bytes

Partly fixed: the files are bounded, but `pinned_bytes` still does not show those that wait for a checkpoint.

Found by the model tester that worked at size.

## How it showed

Under `--max-pinned-bytes 256MiB` and with no reader, a node kept over 1,056 MiB of log and dead segments. Their journals stayed in memory as long.

## Cause

Only a checkpoint lets files go. One was written when it would free sixteen times its own size, and that rule overrode the one about the limit. A checkpoint holds every live patch, so it grows with the catalogue.

## Fix

A checkpoint is written once it would free a quarter of the limit, the automatic one included, or its own size if that is more. Below that it would take more room than it gave.
One is also written when segments that only the last checkpoint needs have 64 MiB of journals, and at least half of its size.

## Test

`DeadFilesTest.aLargeCheckpointDoesNotKeepFilesFarPastTheLimitOnPinnedBytes` fails without the fix. The rule about journals has no test of its own.

## Cost and what is left

With a limit under four times the checkpoint, a node writes about as much again as it retires. That was not measured.

`pinned_bytes` still counts only what older snapshots need, which is what the limit is about. What waits for a checkpoint shows only in `disk_bytes`.
Patches in files of their own for each segment would make a checkpoint cheap. That is a larger change of format, and was not tried.

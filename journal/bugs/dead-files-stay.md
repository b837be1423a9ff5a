# Merged-away files stayed far past the limit on pinned bytes

Found by the model tester that worked at size.

## How it showed

Under `--max-pinned-bytes 256MiB` and with no reader, a node kept over 1,056 MiB of log and dead segments. Their journals stayed in memory as long.

## Cause

Only a checkpoint lets files go. One was written when it would free sixteen times its own size, and that rule overrode the one about the limit. A checkpoint holds every live patch, so it grows with the catalogue.

## Fix

A checkpoint is written once it would free a quarter of the limit, the automatic one included, or its own size if that is more. Below that it would take more room than it gave.
One is also written when segments that only the last checkpoint needs have 64 MiB of journals, and at least half of its size.

That bounded the files, but they were in no figure but `disk_bytes`, and came on top of the limit. So `pinned_bytes` now includes them, and the images of older states.
Snapshots get seven eighths of the limit, and a checkpoint is begun at half of what they leave. Taking each node's own dead files off the limit was rejected: reclaiming makes more of them, so the limit would chase itself down.

A backup's image, which is as large as a checkpoint, was written before the limit of two backups was checked, and stayed as long as its snapshot. The limit is now checked first, and the image goes once the backup has ended and its state is no longer the newest.

## Test

`whatWaitsForACheckpointCountsAsPinnedAndTowardsTheLimit` and `theImagesOfBackupsThatHaveEndedDoNotStayWithTheirSnapshots` failed before the second step. The order of the backup's check has no test of its own.
The tester's script, with a checkpoint of about a third of its limit of 256 MiB, then saw up to 359 MiB of log and dead segments, and `pinned_bytes` up to 307 MiB.

`DeadFilesTest.aLargeCheckpointDoesNotKeepFilesFarPastTheLimitOnPinnedBytes` fails without the fix. The rule about journals has no test of its own.

## Cost and what is left

With a limit under four times the checkpoint, a node writes about as much again as it retires. That was not measured.

Snapshots reach the limit on bytes an eighth sooner. Where a checkpoint is larger than a sixteenth of the limit, `pinned_bytes` can pass it by the checkpoint's size, and by what is retired while one is written.
Patches in files of their own for each segment would make a checkpoint cheap. That is a larger change of format, and was not tried.

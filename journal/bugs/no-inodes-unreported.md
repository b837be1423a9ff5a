# A disk with no free inode refused writes in silence

Found by the model tester of the core.

## How it showed

Batches got "the primary's disk is full", while `short_of_disk` was false and the log said nothing. So the primary also kept its role.

## Cause

A shortage was judged by free bytes alone.

## Fix

After the creation of a file has failed, the disk counts as short until one succeeds. The node tries that four times a second, with an empty scratch file.

## Test

`FullDiskTest.aDiskWithNoInodeIsShortUntilItHasOne` fails without the fix.

## Cost

None.

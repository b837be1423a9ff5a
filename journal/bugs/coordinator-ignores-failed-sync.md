# A coordinator confirmed a record though its directory's sync had failed

Found by the model tester who read the code.

## How it showed

The sync of the directory got EIO just after a log file was created. The coordinator confirmed `init`, ran on and logged nothing. A power cut could then have dropped the file; that loss was not shown.

## Cause

`DurableData` used Lucene's `IOUtils.fsync`, which swallows a directory's error unless assertions are on, as they are in tests. Nothing else here calls it.

## Fix

It uses `FileDisk.sync`, as nodes do. Two gaps beside it are closed too. A failure after a snapshot or a new epoch would only have been thrown at ZooKeeper, which goes on; now it ends the process.
And a commit whose sync was interrupted had already noted the directory as synced, so the next one skipped it.

## Test

`DurableDataTest.aFailedSyncOfTheDirectoryEndsTheProcess`.

## Cost

A coordinator does not start on a file system that cannot sync a directory. Neither does a node.

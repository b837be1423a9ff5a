# An export of many held values does not import on equal disks

**Open. A fix was made and undone.**

**Found by** the last model tester of the fixes, in 2 runs of 2. Of 5,000 deleted listings that held 4 kB each, 1,062 were rejected and listed. In one run a row that was split over several batches was restored only in part.

**Cause.** A delete without a version [may hold values up to half of the disk](plain-deletes-free-nothing.md). If its listing never had a versioned put, it is restored as held patches, which may take only a quarter.

**What was tried.** Patches with `"hold": true`, which a restore sends, got three quarters of the disk. A row that was begun was always finished, and replaced rows were taken off every share. The script imported all 5,000.

A model tester of that fix then imported 48 MB of held patches into disks of 60 MiB. The disk turned short before the share was reached, so served time stood still, nothing expired, and no put was taken again. Before, such an import had rejected rows and left a working cluster.

Three mendings followed, each falling back to the quarter once under an eighth of the disk was left before it is short. The first left out the size of the batch, and the second counted one line by mistake. The third counted the flush twice, for the log and the segment.
A store test with small batches passed with the second. On real nodes the third still filled disks of 40, 50 and 60 MiB, and held at 70. Why was not found: the files that it counts as passing may not pass.

So all of it was undone, since rows that are rejected and listed are less harm than a cluster that takes no put.

**To try.** Find what the estimate misses, with `restore_fills_disk` as the check: an export of 12,000 held patches of 4 kB, imported into those disks, must leave puts working.

## Fixed

`export-past-held-share` is closed. There are no shares any more, since the [version floor](../version-floor.md) frees a disk that held values have filled. A restore is one line, so it cannot land in part.
`VersionFloorIT.anExportOfHeldValuesImportsOnEqualDisks` is the script, and also compares the rows. `ExpiringDataTest` fills a disk with restores and frees it.

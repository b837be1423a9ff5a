# An export of many held values does not import on equal disks

**Open. No fix has been tried.**

**Found by** the last model tester of the fixes, in 2 runs of 2. Of 5,000 deleted listings that held 4 kB each, 1,062 were rejected and listed. In one run a row that was split over several batches was restored only in part.

**Cause.** A delete without a version [may hold values up to half of the disk](bug-plain-deletes-free-nothing.md). If its listing never had a versioned put, it is restored as held patches, which may take only a quarter.

**To try.** Give patches with `"hold": true`, which only a restore sends, the deletes' share.

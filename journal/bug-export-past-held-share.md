# An export of many held values did not import on equal disks

**Found by** a model tester of the fixes, in 2 runs of 2. Of 5,000 deleted listings that held 4 kB each, 1,062 were rejected and listed. In one run a row that was split over several batches was restored only in part.

**Cause.** A delete without a version [may hold values up to half of the disk](bug-plain-deletes-free-nothing.md). If its listing never had a versioned put, it is restored as held patches, which could take only a quarter.
Each batch of a split row was judged alone. Each also left the row's last form behind, and such replaced rows counted towards the share until a merge.

**Fix.** Patches with `"hold": true`, which a restore sends, may take three quarters. One for a listing that has held patches already is never refused for the share, so a row is refused at its first batch or not at all.
Replaced rows are taken off every share. Of more than 1,024 in a segment a sample is weighed, and only when the versions as a whole are past the share.

| passed over | why |
| --- | --- |
| The deletes' half | The old cluster may be past it by a batch, and by all its small rows, which can come first in the file. |
| No limit | A feed that sent `hold` would [fill the disk](bug-full-disk-stops-expiry.md) with new ids. |

**Tests.** In `ExpiringDataTest`, `aRestoreHoldsAllThatDeletesLeftOnAnEqualDisk`, `aRowOfWhichARestoreHasTakenOnePartGetsTheRest` and `rowsThatWereReplacedLeaveTheirShareBeforeAnyMerge` failed before. The tester's script imports all 5,000.

**Cost.** An import into smaller disks may leave only a quarter of them for listings, until its rows expire. Rows past three quarters are still rejected and listed.

# One unknown id kept deletes out of a short disk

**Found by** a model working as a tester of [the share of remembered deletes](default-deletes-fill-disk.md).

**How it showed.** Remembered deletes took 9 MB of a disk of 256 MiB, and another file made it short. A batch of versioned deletes, of 3,000 listings and one unknown id, got 503 for all 20 s of retries. 0.4.0 takes it.
Past the share, a versioned delete followed by a patch with no version was refused too, though the patch remembers nothing.

**Cause.** The share shrinks when something else fills the disk, and `TombstoneLimit` applied it to absent listings on a short disk too. The patch was counted because of the delete's row.

**Fix.** On a short disk the share refuses no delete. A patch of an absent listing counts only if it makes the row larger.

**Test.** `ExpiringDataTest.linesThatRememberLittleKeepNoDeleteOut`. The tester's script was rerun, and holds.

**Cost.** On a short disk, only that disk's own rule bounds deletes of unknown ids.

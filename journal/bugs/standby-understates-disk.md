# A half-full disk refused writes for a moment

**Found by** `SmallDiskTest.aCatalogueOfHalfTheDiskIsRewrittenForEver`, when a `GROUP` record grew by a few bytes. Without that change it failed under 5 seeds of 12, though not under its own.

**Cause.** A standby told the primary its capacity as the size of its files now, plus the free space at the last measurement. For up to 250 ms after a sweep, the deleted files counted as neither. When both standbys
swept together, the primary took their disks for full.

**Fix.** Both numbers are taken at one measurement (`Room.capacityBytes`).

**Test.** That scenario, unchanged. Its class passes under seeds 1 to 10. **Cost.** None.

# A large write by filter makes a disk count as short

**Found by** a model that checked recorded histories of 0.6.0.

On disks that were 27% full, a dry run of a large `patch_where` just passed the check for room. Other batches then got 503, and the whole feed of changes was dropped. The real write did the same.

**Cause.** Such a batch sets aside three times its listings' size, which may be all the free space. What it had not yet written counted as needed, so the next few MiB of other writes made the disk short.

**Fix.** Its reservation gives way (`DiskSpace.reserveGivingWay`). Only merges heed what is unwritten of it. Its job may write while the headroom and one more margin stay free, and is otherwise refused as `unavailable`.

**Cost.** It can no longer borrow the headroom of merges, so on a nearly full disk it is refused somewhat sooner.

**What stays.** A merge's or a re-index's room counts as needed, as before.

**Test.** `WaitingForSpaceTest.aBatchThatIsIndexedAheadGivesItsRoomToOtherWrites`.

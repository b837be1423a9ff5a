# A spent ballast stopped deletes for good

**Found by** the model tester of the latest fixes, in 3 of 22 rounds under quotas and 1 of 15 on plain disks.

**How it showed.** Six sellers rewrote and deleted their listings on disks of 28 MiB. When they stopped, a delete of one listing still got `the primary's disk is full` 75 s later, with up to 6 MiB free.

**Cause.** A checkpoint had spent the ballast. No delete or merge was allowed until all of it could be refilled, which is 4 MiB and twice the checkpoint, and patches had made the checkpoint large. Only deletes and merges could have freed that room.

**Fix.** Where the whole ballast does not fit, a spent one is refilled to its least size or to that of the next checkpoint, whichever is more, and deletes and merges go on. Other writes still wait for room for the whole.

**Test.** `QuotaTest.patchesLeaveRoomForTheirCheckpoint` failed in 3 of its 9 cases without the fix. The form on plain disks has no test of its own. The tester's script then held for 16 rounds under quotas and 9 on plain disks. It is a race, so that shows little by itself.

**Cost.** For that time the ballast covers one checkpoint, where it covered two.

**What may be left.** In one of the tester's rounds, under quotas, only 1 MiB was free, the ballast was empty and the next checkpoint needed about 2 MB. By arithmetic this fix does not get out of that state. Until a quota has been met, the room for the patches since the last checkpoint
is only counted, and not held in the ballast. Eight tries to reach that state on purpose, with large patches and then puts, all ended with deletes taken, so its test, as `spent-ballast-under-quota`, is the tester's script, which has not shown it since. Growing the ballast before each record of patches should prevent it. That was not tried: it would add writes on every node, with or without a quota.

# 0.4.0 changed a log of 0.5.0 before it refused it

**Found by** `RollingUpgradeIT`, in both its cases: the newest log file differed after 0.4.0 had refused the directory.

**Cause.** Since `b7f16551` a frame says whether its record came committed. 0.4.0 takes such a frame for a damaged one, and mends it before it meets the newer format. No record changes, but the node loses that hint.

**The test was first eased, which was no fix.** `1001ae8b` had it ignore that flag and compare every other byte, with no review. That is undone: the test is again as it was.

**Fix.** Once log format 5 is committed, a node gives the slots of its `identity` version 3, and frames no record as committed before that is synced. 0.4.0 reads that file first, and stops at it.
A flag that 0.4.0 would leave alone has no place: it mends any frame whose record is sound.

**Test.** `RecoveryTest.thePreviousReleaseStopsAtTheIdentityOfALogThatItCannotRead` failed without it. Both cases of the restored `RollingUpgradeIT` pass, on the real 0.4.0.

**Cost.** Two syncs on the loop, once in the life of a directory.

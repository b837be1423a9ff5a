# A load at version 1 held the floor back

**Found by** a model working as a tester of [the floor's guards](mistyped-floor-stays.md), in 2 runs of 2.

**How it showed.** 30,000 listings were loaded at version 1, and the feed then used milliseconds, with the right `--version-unit`. The floor stayed 0. Once held patches took a third of the disk, deletes of absent ids got 503.

**Cause.** The floor followed the clock only if most versions were times, and 10,600 times did not outnumber the load.

**Fix.** 100 times suffice, as they do for a floor that is set by hand.

**Test.** `VersionFloorTest.listingsThatWereLoadedWithoutTimesDoNotHoldTheFloorBack`, which replaces a test that expected the wait. The tester's script was rerun, and holds.

**Cost.** None is recorded.

# Deletes for all time vouched for a wrong unit

**Found by** a model working as a tester of [the floor's guards](mistyped-floor-stays.md), in 2 runs of 2.

**How it showed.** A feed in seconds had `--version-unit ms`, one delete in milliseconds, and 200 of 5,000 listings deleted at 2^63 - 1. The floor passed the odd delete, and new listings got 412 for good.

**Cause.** `VersionSweeper` counted every version from the year 2000 on as a time, and [100 times had come to suffice](floor-never-follows-clock.md).

**Fix.** Versions ahead of the clock count for nothing (`VersionSweeper.isUsual`).

**Test.** `VersionFloorTest.oneOddDeleteDoesNotLetAWrongUnitKeepNewListingsOut` now has 200 such deletes. The tester's script was rerun, and holds.

**Cost.** None is recorded.

# Deletes for all time vouched for a mistyped floor

**Found by** a model working as a tester of [the floor's guards](mistyped-floor-stays.md), in 2 runs of 2.

**How it showed.** A feed whose counter was at 1,000 had deleted 600 of its 1,000 listings at 2^63 - 1. `--version-floor 6000`, meant as 600, was taken without `--force`, and new listings got 412.

**Cause.** `VersionTally.reaches` let a majority of versions far above the floor vouch for it. Such deletes are never forgotten, so they become the majority.

**Fix.** Versions far above the floor vouch for it only if there are no others.

**Test.** `VersionTallyTest.onlyTheFeedsOwnVersionsVouchForAFloor`. The tester's script was rerun, and holds.

**Cost.** None is recorded.

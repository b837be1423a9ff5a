# One odd version let a slip bar new listings

**Found by** the model tester of carried-over bugs, in 2 runs of 2 each way.

**How it showed.** After one delete at 2^63 - 1, a floor with a digit too many was taken. After one delete in milliseconds among seconds, `--version-unit ms` raised the floor past it. New listings then got 412 for good.

**Cause.** Both guards took a single version as proof: the newest for a floor set by hand, and any that read as a time for the clock.

**Fix.** Both go by the bulk of the versions.

- By hand (`VersionTally`): versions over eight times the floor vouch for it only if there are no others. The floor is also refused if more versions lie under an eighth of it than near it, unless 100 lie near it. That allows for a catalogue that was loaded at version 1.
- By the clock (`VersionFloorKeeper.objectsToClock`): the floor first passes the year 2000 only when most of a group's versions have, or 100 of them. Any partition can hold it back, since the odd delete may be alone in its own.

| passed over, by reasoning | why |
| --- | --- |
| Let the floor fall to what it has forgotten | Under the wrong unit it has forgotten the odd delete itself. |
| Judge the unit when it is set | It may be set before the first write. |

**What failed.** A model tester broke the first version twice. A majority of deletes for all time vouched for a mistyped floor. And the clock wanted a majority too, so a catalogue that was loaded at version 1 held the floor back until deletes were refused.
`VersionTallyTest` and `VersionFloorTest.listingsThatWereLoadedWithoutTimesDoNotHoldTheFloorBack` failed on it. Then 200 deletes for all time passed for the 100 times, so versions ahead of the clock now count for nothing.

**Tests.** `VersionFloorTest.oneOddDeleteDoesNotLetAWrongUnitKeepNewListingsOut`, `BuilderTest.anOddDeleteThatIsAloneInItsPartitionRaisesNoFloor` and `VersionFloorIT.aFloorAboveEveryVersionNeedsForce`.

**Cost.** If most listings have versions that are no times, the first rise by the clock waits until each partition has 100 times, or a floor is set by hand. A right floor among under 100 versions may need `--force`.

# The checker passed over the state between two rises of the version floor

**Found by** seeds 7000998 and 7001118 of `partitions` on `23236df0`, the only failures among 3,000. A batch got 412 "version 1 is below the version floor", "which no state from seq 52 to 54 gives".

**Suspected first.** A remembered delete forgotten too early, or a batch judged on a state that never committed. A dump of both histories showed neither.

**Cause.** The checker was wrong, and the nodes were right. Each batch began with the `restore` of a deleted listing, and came between two rises of the floor with no saved batch between them.

| Seed | Versions restored | What the id had | Floors | Refused under |
| --- | --- | --- | --- | --- |
| 7000998 | 1 and 4 | Deleted at seq 20 with version 0, so forgotten | 3 at seq 53, 8 at seq 54 | 3 |
| 7001118 | 0, 1 and 2 | Nothing | 2 at seq 9, 5 at seq 10 | 2 |

Such a line applies while the floor is at or below its oldest version. It is refused while the floor lies among its versions, and is merely stale once the floor has passed them all (`VersionFloorTest.aRestoreIsJudgedByItsOldestVersion`). The oracle has the same rule.
But `Refusals` asked the oracle only before and after a whole run of changes to the configuration, on the ground that "a higher floor refuses all that a lower one does". That does not hold for a restore. The fault raised false alarms, and could hide nothing.

**Fix.** `Refusals` asks at every seq of such a run, whatever kind of change took it. A refusal must still follow from a committed state within the same bounds. The oracle, the product, the faults and the workload are unchanged, and both seeds pass.
`CheckerTest.refusalsAmongRisesOfTheFloor` has two sound histories, which failed before the fix. Three more must be reported, and are, before and after it: a refusal by a floor that the rises passed over, by one that has been replaced, and by one that is yet to come.

**Not chosen.** Refusing a restore that lies wholly below the floor would make the assumption true, but would reject lines of an old export that can do no harm.

# `PartitionedAnswersIT` failed on the order of an export's deletes

**Found by** a whole run of CI on `b0401fef`. One partition and three had the same deletes, in different orders.

**Cause.** A remembered delete's rank was the served time of the commit *before* its own. Served time moves in ticks, so two batches tied in one cluster and not in the other. The test slept between them, which could not help: the tie was between the two commits before.

| option | verdict |
| --- | --- |
| Compare the deletes as a set | Weakens the test, and the same writes would still give two exports. |
| The time of the delete's own commit | Still ties within a tick. |
| One rank for all, so that ids order them | The sweeper would read every block at each rise of the floor, since it relies on old deletes lying together. |
| **The seq before the commit** | No clock. Nothing has aged by this rank since the version floor came. |

The rank is that seq plus `keptFrom`, below which 0.3.0's forgotten deletes lie. 0.4.0 reads such rows as it does its own, so no format changes.

**Test.** `VersionFloorTest.aLaterCommitsDeleteRanksHigherThoughNoTimeHasPassed` failed before. `PartitionedAnswersIT` lost its sleep, which makes a tie likelier if the clock comes back.

**Cost.** None seen.

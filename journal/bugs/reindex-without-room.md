# A change of the schema without room never ended

**Found by** a model that tested real processes.

**How it showed.** A field was added while a full partition restarted under a new primary. The change got 200, and was neither done nor given up after 120 s.

**Cause.** A partition that had not reported counted as needing no room. And a change was given up only if its own editions had taken the room, which one that could never begin had not. A disk that filled just after the change was taken did the same, with one partition too.

**Fix.** The change is refused until every partition has told this primary its room. A new builder is taken to have its predecessor's. A change is given up once a rewrite has lacked room for a minute, whatever took it. After only 5 s, a passing file would undo hours of work.

**Test.** `AbsentPartitionTest.aChangeOfTheSchemaIsRefusedUntilEachPartitionHasToldItsRoom` and `SmallDiskTest.soIsOneWhoseRoomAnotherFileTakesForAMinute` failed without it. In the tester's script the change was refused.

**Cost.** Such a change gets `unavailable` while a partition is down that the primary has never heard from, though it might have fitted.

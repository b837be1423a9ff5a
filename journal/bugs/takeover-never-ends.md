# Fixed waits made every claim fail on slow disks

**Found by** the replication tester, with a standby whose syncs took 2.5 s, and by the stress tester, with coordinators whose syncs took 0.7 s. Both are models. Nothing took over in 70 s or more.

**Cause.** A claim waited 4 s, and each new one made the slow node store another epoch. A call to the coordinators waited 1 s, and takes up to three syncs.

**Fix.** A claim's patience doubles with each epoch since the last commit, up to 30 s. The count comes from the record, so it grows even when the nodes take turns to claim. A call waits twice as
long as the last one took, from 1 s to 8 s.

**Tests.** `ProgressTest.aTakeoverEndsThoughAWitnessTakesLongToAnswer` and `RecordKeeperTest.aServerThatTakesSecondsForACallIsWaitedForInTheEnd`. Both failed before.

**Cost.** After several failed claims, one that cannot succeed holds the others back for up to 30 s. While the coordinators are down a call fails after 8 s.

**Left.** ZooKeeper itself lost its quorum when syncs took over a second, which was [mended later](slow-coordinators-lose-quorum.md).

# Coordinators with slow disks lost their quorum

**Found by** a tester, a model. With syncs of 1.2 s the ensemble voted again every 12 s, and nothing took over in 100 s.

**Cause.** ZooKeeper has one limit, here 1 s, both for a member's silence and for a follower's sync. And an election had 5 s for all the syncs that store an epoch.

**Fix.** The embedded leader gives a follower 30 s to acknowledge. A frozen leader or a lost quorum is still noticed in a second, by pings. The election's limit doubles each time that it proves too short, up to 40 s.
Raising `syncLimit` lost: every takeover that met a frozen leader would wait that long.

**Test.** `ClusterRecordStoreTest.followersThatTakeSecondsToSyncStayInTheQuorum`. In the tester's script writes were back after 38 s.

**Cost.** The leader keeps a frozen follower's connection for 30 s.

# Coordinators with slow disks lost their quorum

**Found by** a tester, a model. With syncs of 1.2 s the ensemble voted again every 12 s, and nothing took over in 100 s.

**Cause.** ZooKeeper has one limit, here 1 s, both for a member's silence and for a follower's sync. And an election had 5 s for all the syncs that store an epoch.

**Fix.** The embedded leader gives a follower 30 s to acknowledge. A frozen leader or a lost quorum is still noticed in a second, by pings. The election's limit doubles each time that it proves too short, up to 40 s.
Raising `syncLimit` lost: every takeover that met a frozen leader would wait that long.

A call to the coordinators waited 8 s at most, and takes three syncs or more. Once one has got a session, the next may now wait up to 30 s.

**Tests.** In `ClusterRecordStoreTest`, `followersThatTakeSecondsToSyncStayInTheQuorum` fails with the limit for acknowledgements put back to 1 s, and `aCallThatBeginsAndTakesNineSecondsEndsInTheEnd` failed before its fix.
The election's limit has no test of its own. The tester's script ran once for each figure, with one partition, on a crowded machine:

| each sync | writes back, with calls of 8 s | with calls of 30 s |
| --- | --- | --- |
| 1.2 s | 49 s | |
| 1.2 s, and the coordinators' leader is killed too | | 44 s |
| 2.5 s | 187 s | 123 s |
| 4 s | | 151 s |

The ensemble voted only when its leader was killed. Much of the time goes to claims that stall until their patience has doubled. That ends at 30 s, so still slower syncs must at some point bar a takeover. None was tried.

**Cost.** The leader keeps a frozen follower's connection for 30 s.

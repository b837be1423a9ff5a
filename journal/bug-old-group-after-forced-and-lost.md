# After a lost ensemble, a group that a forced recovery had replaced took the cluster back

**Found by** the recovery tester, a model. A forced recovery replaced a group, the coordinators were lost, and the old group was started first after `init --cluster-id`. It restored its roster, and the nodes of
the later history were refused as strangers.

**Cause.** A forced recovery fences nobody in the old group, so [the proof that a roster is the newest](bug-empty-history-after-lost-coordinators.md) cannot see it.

**A wrong guess.** We first held that no node of that group could know, and only corrected the manual. They cannot know of the recovery, but they can know whom to ask: it went on from the log of some node
that had followed their primary.

**Fix.** The primary logs the names of all nodes with its group, and again when one joins or is removed (`GroupLog`). Unless that primary is at work, the record is written again only when each of them has answered with
its data, and every registered node has answered (`Alibis`). One that took part in a recovery brings the later roster with its answer. An emptied one has forgotten, so the cluster waits for `recover`.

At first any primary that had not restarted was excused. The core tester, a model, paused the old group instead, and it took the cluster back. Only a primary that vouches for freshness is excused, and one that has
[stood still](bug-given-up-nodes-wake.md) steps down when it finds the record lost. `LostRecordTest.soDoesOneThatHasOnlyStoodStill` failed before.

Waiting some seconds for other nodes would only move the race. Asking for `recover` after every lost record would end the documented way back for a cluster that has lost nothing.

**Tests.** `LostRecordTest.aGroupThatARecoveryHasReplacedWaitsForTheNodeThatItWentOnFrom`, which fails under `OLD_GROUP_WITHOUT_ALIBIS`, and three more beside it. An older scenario let the primary and one standby go on
beside an emptied standby, which is this very hole. It is split in two: all keep their data and go on, or one is emptied and `recover` loses nothing.

**Cost.** After a lost record, any node that is down or empty and was never removed makes the cluster wait for `recover`. A `GROUP` record grows by the names, and one is logged when they change, at most twice a second.

**Left.** An old group that has gone on working behind a cut looks like any whose coordinators were lost. A history that began on other nodes alone, by a restore or by giving up the catalogue, leaves the old nodes exactly as they would be without it, so no rule of theirs can see it. Nor is a node named that joined in the primary's
last seconds, or while the log's format was 2 or earlier.

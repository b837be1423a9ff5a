# After a lost ensemble, a group that a forced recovery had replaced took the cluster back

**Found by** the recovery tester, a model. A forced recovery replaced a group, the coordinators were lost, and the old group was started first after `init --cluster-id`. It restored its roster, and the nodes of
the later history were refused as strangers.

**Cause.** A forced recovery fences nobody in the old group, so [the proof that a roster is the newest](empty-history-after-lost-coordinators.md) cannot see it.

**A wrong guess.** We first held that no node of that group could know, and only corrected the manual. They cannot know of the recovery, but they can know whom to ask: it went on from the log of some node
that had followed their primary.

**The first fix.** The primary logs the names of all nodes with its group, and again when one joins or is removed (`GroupLog`). Unless that primary is at work, the record is written again only when each of them has answered with
its data, and every registered node has answered (`Alibis`). One that took part in a recovery brings the later roster with its answer. An emptied one has forgotten, so the cluster waits for `recover`.

At first any primary that had not restarted was excused. The core tester, a model, paused the old group instead, and it took the cluster back. Only a primary that vouches for freshness is excused, and one that has
[stood still](given-up-nodes-wake.md) steps down when it finds the record lost. `LostRecordTest.soDoesOneThatHasOnlyStoodStill` failed before.

Waiting some seconds for other nodes would only move the race. Asking for `recover` after every lost record would end the documented way back for a cluster that has lost nothing.

**Tests.** `LostRecordTest.aGroupThatARecoveryHasReplacedWaitsForTheNodeThatItWentOnFrom`, which fails under `OLD_GROUP_WITHOUT_ALIBIS`, and three more beside it. An older scenario let the primary and one standby go on
beside an emptied standby, which is this very hole. It is split in two: all keep their data and go on, or one is emptied and `recover` loses nothing.

**Cost.** After a lost record, any node that is down or empty and was never removed makes the cluster wait for `recover`. A `GROUP` record grows by the names, and one is logged when they change, at most twice a second.

## The second fix: no group that has stopped goes on by itself

The first left out a history that began on other nodes alone, by a restore or by `--give-up catalogue`. It also missed a node that joined in the primary's last seconds, or under log format 2.

**No rule of the old nodes can see such a history.** In run A, three nodes lose power and the coordinators lose their disks. In run B, two new nodes recover and take writes in between, and are started last. The three have the same disks,
the same empty coordinators and the same messages in both. If they go on in A, they lose acknowledged writes in B. We had concluded that nothing could be done, but that only holds if they must go on in A. The manual
also says that a cluster waits when it cannot prove that it has every write, and safety comes first.

**Fix.** Only a primary that has never stopped work has its roster written again. Otherwise `waiting_for` names the nodes that are known to be missing, as before, and then `tessera recover`. That hears every node that runs and keeps the best
log, which is the later history's. A primary at work could be a replaced one only if `recover` had [passed a working group](cut-off-group-looks-stopped.md), which it refuses to do.

A new cluster id for each restore and each `--give-up catalogue` was tried on paper. It breaks the tokens that a restore promises to honour, and the operator takes the id from a node's log, perhaps an old node's.

**Tests.** `LostRecordTest.aGroupThatCannotKnowOfALaterHistoryLeavesTheChoiceToTheOperator` failed before. Four scenarios had required the cluster to go on by itself. They now require that nobody leads, and that `recover` loses nothing.
In the tester's script the cluster waits. With `recover` added, all ten writes are kept; sent to an old node, it failed and named the node to ask.

**Cost.** Losing the coordinators' data together with the primary's process always takes a `recover`, and seq jumps. An operator who runs it before the later nodes are up gives up their writes, as with any recovery.
A node of an earlier release still writes the record by itself.

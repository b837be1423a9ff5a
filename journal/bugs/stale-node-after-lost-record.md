# A stale node wrote its old record over an earlier release's `init`

**Fixed for nodes of this release. Open for earlier ones, as `old-node-rewrites-lost-record`.**

**Found by** the model tester of the operator's tools.

**How it showed.** The primary was killed, and its successor acknowledged ten writes. Then the coordinators and two disks were lost, and `7a438ea`'s `init --cluster-id` was run.
The former primary started before the one node that had every write. It took epoch 2 a second time and issued the same tokens again. The good node then took that log for its own, and had none of the ten.

**Cause.** That command writes a new cluster's record. A node that knew a later roster took it for one that had been rolled back, and restored its own with no evidence of being the newest.

**Fix.** Such a node writes what this release's `init` would have: that the record is lost. [The rules for that](old-group-after-forced-and-lost.md) then apply, and empty nodes can no longer begin a history either.

**Tests.** `LostRecordTest.aStaleNodeDoesNotWriteItsRecordOverThatOfAnEarlierInit` broke an invariant before. Another test had required that nodes go on by themselves after an earlier `init`, which is the unsafe step. It now requires that they wait, and that `recover` keeps everything.

**Cost.** After an earlier `init --cluster-id` the cluster needs `recover`, unless its primary never stopped, just as after this release's.

**Open.** A node that still runs an earlier release restores its roster in its own code. The others cannot tell that record from one that was never lost, and it may do so before any of them has started. So only its upgrade helps.

# returned-node-drops-last-copy

**Found by** a model, working as a tester. A standby died just after an acknowledged write, and was dropped from the group. The other two returned with old disks. The standby then erased the last copy, and reported nothing.

**Cause.** A log tells of a commit only by a later record, so after a restart its last write looks like an uncommitted tail. [That was guarded](old-disks-lose-write.md) only after a takeover in doubt, and this one saw no sign of old disks.

**Fix.** A takeover by restarted nodes hears every member. So a node that it misses was a replica, or a standby that has since been dropped, and each has its own remedy.

- *A replica gets only committed records.* Every node now overwrites a `CommitMarker` in its identity file before it applies a commit. That outlives a kill at once. It is synced once commits pause for 250 ms.
- *A standby can die before it hears of the commit*, and no marker helps then. But dropping it changes the coordinators' record, and the roster now names in `listedAt` a record that the primary had by then. A disk from before the write lacks that.
  So the takeover is in doubt, seq jumps, and the tail is kept. This also shows many other old disks, whose seqs were issued again.

| option | verdict |
| --- | --- |
| Keep every tail that a takeover by restarted nodes has passed | A plain power cut would sometimes need an operator. |
| Copy such a tail to a file, and go on | It would report losses after plain power cuts, and nothing reads such a file. |
| Log an empty record after the last commit | It takes a round trip, and the node can die within that. |
| Sync the marker before each commit is applied | Every write would wait for a second sync. |
| The marker alone | Our first fix. The tester's script passed, but the lost seq was issued again, and a standby that had only acknowledged still dropped the write. |

**Cost.** A write of 36 bytes for each commit, and a sync when commits pause. We have not measured either. 0.4.0 ignores the marker, and drops `listedAt` when it rewrites the record.

## What is left

A replica that lost power could have the record and no marker, which [is fixed](power-cut-forgets-last-commit.md). A node that is being made a standby can still die between appending a record and hearing of its commit.
If the whole group then returns with disks from before that write, and [no noted commit](../commits-at-the-coordinators.md) shows it, the node drops the write.

No rule can tell that from a plain power cut. Take a node that is being made a standby, and so is sent a record W before its commit. It syncs W, and loses power.

1. In one run the group loses power at the same moment, before any member has synced W.
2. In the other the group commits W and acknowledges it, and then returns with disks from just before.

Every disk and the coordinators' record are the same in both. The first must go on without an operator, so the second does too.

## Tests

In `LastCopyTest`, and with partitions in `LastCopyOfARoundTest`: `aReplicaThatWasKilled...` and `aDroppedStandbyKeeps...`. The weakenings are `LAST_COMMIT_IS_FORGOTTEN`, `COMMIT_MARKER_IS_NOT_SYNCED` and `NO_DOUBT_FOR_A_DISK_OLDER_THAN_THE_LISTING`.
The scenarios of a node that never saw its write committed now damage its marker, to stay what they were.
`whenTheWholeGroupIsOldEveryReachableNodeIsAsked` now waits for the takeover too: a restarted node knows its last commit, and so may serve by a vouch that is still within the lag limit.

A reviewer, also a model, found that the simulator's operator, `DoubtedTails`, emptied any node that was declined while it named a write. That could hide a needless decline. It now acts only if the checkers themselves have seen
that the write was never committed, that the rest of the log is the cluster's, and that a claim in doubt took its place.

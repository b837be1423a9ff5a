# old-init-second-history

**Found by** a model, working as a tester, from the limit of [an earlier fix](old-node-rewrites-lost-record.md).

**How it showed.** A cluster of 0.2.0 lost its record and two disks. After that release's `init --cluster-id`, a stale node wrote its own roster there. Upgraded nodes believed it, and issued a lost write's token again.

**Cause.** Such a record was known only by the formats of the `init` that had made it. One from 0.2.0's looked like that of any cluster which is being upgraded.

**Fix.** It does differ. Every change adds one to the roster's revision and one to the znode's version, so a roster that was written again has had more changes than its record. If no primary of 0.4.0 or later has listed its group, it counts as lost.
That needs nothing of the reader's log, so an empty node sees it too. An old node that still runs would write it again and again until the version caught up. So a record that is marked as lost also takes this release's formats, under which no older node's group is believed.

**A wrong turn.** The first version would have taken the record of a clone for such a one, since no primary has listed that either. Its member has no address, which tells them apart.

**Tests.** `LostRecordTest.aRecordThatAStaleNodeOfAnEarlierReleaseHasWrittenIsNotBelieved`, which fails under `REWRITTEN_RECORD_IS_BELIEVED`, and `ClusterRecordTest`. In the tester's script the cluster now waits. Those releases had no partitions.

**Cost.** A cluster that comes straight from a release before 0.4.0, and has ever had its record written again, needs `recover --new-cluster` once. Nothing shows whether that roster was the newest.

So does one whose znodes were copied to another ensemble without their versions. `ReleasedDataIT` loaded its fixtures that way, and four of them no longer opened. It now gives the record its version too.

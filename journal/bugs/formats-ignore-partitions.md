# The formats would have risen before the partitions were upgraded

**Found by** a model reading `FormatUpgrader`, while raising the formats for 0.5.0. No release could show it, since 0.4.0 was the first with partitions.

**Cause.** The primary asked only its own group what it reads. A minute after those nodes were upgraded, every partition still on 0.4.0 would have stood aside.

**Fix.** It takes the same survey as `/v1/cluster`, and requires an answer from every node that the coordinators know. Builders no longer try.

**Test.** `PartitionedRolloutTest`, which fails under the weakening `FORMATS_RISE_WITHOUT_THE_PARTITIONS`, and `PartitionedUpgradeIT` on the real 0.4.0.

**Cost.** One survey every ten seconds, during an upgrade only.

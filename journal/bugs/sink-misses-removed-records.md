# The Kafka sink missed records that Kafka removed from a new partition

**Found by** a model working as a tester.

**How it showed.** While the sink was stopped, its topic grew or was replaced, and retention or compaction removed records of the new partition. The task ran on with no lag and no dead letter, and 6 to 11 of 20 listings were wrong.
A sink of patches lost changes in the same way on any compacted topic.

**Cause.** A partition with no checkpoint was treated as a new sink's, which needs only what the topic still has. And a superseded record was always taken for harmless, which is untrue of a patch.

**Fix.** The checkpoints already say when the partition was last seen not to exist. If one that the cluster honours does, the partition starts at offset 0, and is that far behind. The usual checks of a gap then apply.
For patches those use `min.compaction.lag.ms` as well. Starting over on another cluster forgets that time, or the cure would have failed too.

**Tests.** `KafkaTopicIT.recordsThatExpireUnreadInAnAddedPartitionOrANewTopicStopTheTask` and `aPatchThatIsCompactedUnreadStopsTheTask` failed without it.

**Cost.** Patches on a compacted topic with transactions or a filter now need `min.compaction.lag.ms`, since those leave gaps too. [One case is left](compaction-hides-highest-version.md).

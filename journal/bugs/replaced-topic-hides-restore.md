# A replaced topic hid a restore from the sink

**Found by** a model working as a tester of [the Kafka sink's origins](../kafka-origins.md), in 2 runs of 2.

**How it showed.** After a backup came 50 tombstones. The sink was stopped, its topic replaced and the backup restored. All 50 deleted listings were back, and the resumed tasks were `RUNNING`.

**Cause.** With another topic id, a task took the newest token, and never asked whether the cluster still had the former topic's writes.

**Fix.** A task asks (`PartitionProgress.requireNoLossOfFormerTopic`), and fails with the cure.

**Test.** `KafkaRecoveryIT.aRestoreThatNeedsAReplacedTopicStopsTheSink`.

**Cost.** Such a sink stays failed until the operator starts over or sets `accept.gaps.until`.

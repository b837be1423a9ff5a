# Added Kafka partitions dropped changes

**Found by** a model that tried the limits which 0.4.0 had left in its manual.

**How it showed.** A topic went from one partition to two. 44 of 100 later changes never reached the index, and the task stayed `RUNNING`.

**Cause.** The default version was the offset, which is lower in the new partition.

**Fix.** The default version follows the timestamps, and is raised to keep the order of the offsets (`VersionClock`).

**Test.** `KafkaTopicIT.noChangeIsLostWhenKeysMoveInAnIndexThatWasFedByOffsets`, `VersionClockTest`.

The options and the costs are in [the design](../kafka-checkpoints.md).

# One fast clock dropped the changes of other keys that had moved

**Found by** a model that tested the sink's default versions.

**How it showed.** One record was stamped 10 s ahead, and a partition was added while the sink was paused. Deleted listings stayed, beside running tasks.

**Cause.** The records after the fast one were raised to follow it, and so outranked their keys' tombstones in the new partition.

**Fix, cost and other options.** [The sink looks such keys up in the other partitions](../kafka-moved-keys.md).

**Test.** `KafkaTopicIT.aFastClockDropsNoMovedKeyAndRevivesNothingInAReplay`.

**What failed.** The first fix passed the script, but had no limit on a search, and missed a tombstone that is sent after the raised record was written. That one now gets a dead letter, and must be sent again.

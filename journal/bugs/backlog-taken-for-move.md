# backlog-taken-for-move

**Found by** a model that tested the fixes of the Kafka sink, in two runs of two. [The ordering of moved keys](../kafka-moved-keys.md), or the same commit, caused it.

**How it shows.** Behind a backlog of 2 million records, one fast timestamp fails the sink, and tied tombstones become dead letters.

**Cause, by reading.** `MovedKeys` takes partitions whose first records are a second apart for a topic that has grown, and then finds too many records to search.

**Fix.** The sink no longer looks for moves in timestamps, nor searches other partitions. See [the design and its cost](../kafka-origins.md).

**Test.** `KafkaModelIT`.

# backlog-taken-for-move

**Open, with no attempt yet.** Found by a model that tested the fixes of the Kafka sink, in two runs of two. [The ordering of moved keys](kafka-moved-keys.md), or the same commit, caused it.

**How it shows.** Behind a backlog of 2 million records, one fast timestamp fails the sink, and tied tombstones become dead letters.

**Cause, by reading.** `MovedKeys` takes partitions whose first records are a second apart for a topic that has grown, and then finds too many records to search.

See [why these fixes stay, and what to try](first-fixes-of-0.5.0.md#the-sink).

# sink-reads-own-checkpoints

**Found by** a model that tested the fixes of the Kafka sink, in two runs of two. [The ordering of moved keys](../kafka-moved-keys.md), or the same commit, caused it.

**How it shows.** A `topics.regex` that matches the sink's topic of checkpoints fails it.

**Cause, by reading.** The sink does not leave out its own topic.

**Fix.** A task pauses any topic whose name ends in `-tessera-checkpoints`, which covers other sinks' too. Dropping the records would come too late for a converter.
The topic also took the broker's default of one replica. It now has as many as the topic that the sink reads.

**Test.** `KafkaTopicIT.aPatternMayMatchTheCheckpointsAndALaterVersionFieldNeedsABase`. No test has two brokers.

**Cost.** The group shows a lag for the paused topic.

# tied-patch-lost-unreported

**Found by** a model that tested the fixes of the Kafka sink, in two runs of two. The fix of [`redelivery-revives-deleted`](redelivery-revives-deleted.md) caused it.

**How it shows.** After a restart the sink can drop a tied patch, with no dead letter.

**Cause, by reading.** `noteLostTies` gets only the last patch of each version.

**Fix.** The index keeps an origin for each field, so a restart forgets nothing. See [the design and its cost](../kafka-origins.md).

**Test.** `KafkaModelIT`.

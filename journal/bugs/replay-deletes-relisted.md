# replay-deletes-relisted

**Found by** a model that tested the fixes of the Kafka sink, in two runs of two. The fix of [`redelivery-revives-deleted`](redelivery-revives-deleted.md) caused it.

**How it shows.** A replay of a put, a tombstone and a put of one version deletes the listing.

**Cause, by reading.** The repeated tombstone wins, and the put after it cannot. It gets a dead letter.

**Fix.** The index keeps the offset of the last put, and all three records lose to it. See [the design and its cost](../kafka-origins.md).

**Test.** `KafkaModelIT`.

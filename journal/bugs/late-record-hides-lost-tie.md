# late-record-hides-lost-tie

**Found by** a model that tested the fixes of the Kafka sink, in two runs of two. The fix of [`redelivery-revives-deleted`](redelivery-revives-deleted.md) caused it.

**How it shows.** A late record in the same poll makes the sink drop a put that ties with a tombstone.

**Cause, by reading.** `Delivery.apply` judges staleness by id, so the tombstone is not noted. `Index.tiedWithDeletes` keeps only the last change of an id, so nothing is reported.

**Fix.** The index judges each line by itself, and the sink reads no `stale`. See [the design and its cost](../kafka-origins.md).

**Test.** `KafkaModelIT`.

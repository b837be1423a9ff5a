# repeated-tombstone-deletes-again

**Found by** a model that tested the fixes of the Kafka sink, in two runs of two. The fix of [`redelivery-revives-deleted`](redelivery-revives-deleted.md) caused it.

**How it shows.** With `version.field`, a replayed tombstone deletes a listing that was put again with no version.

**Cause, by reading.** Every tombstone is sent with `or_equal`. 0.4.0 does not have it.

**Fix.** A tombstone goes without `or_equal`, and the index knows its offset. See [the design and its cost](../kafka-origins.md).

**Test.** `KafkaModelIT`.

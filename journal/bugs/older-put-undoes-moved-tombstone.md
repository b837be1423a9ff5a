# older-put-undoes-moved-tombstone

**Found by** a model that tested the fixes of the Kafka sink, in two runs of two.

**How it shows.** A tied put from a backlog revives a listing whose tombstone went to an added partition.

**Cause, by reading.** `undoTiedDeletes` never asks whether the key has a later record elsewhere.

**Fix.** The index keeps the tombstone's timestamp, and the older put loses to it. See [the design and its cost](../kafka-origins.md).

**Test.** `KafkaModelIT`.

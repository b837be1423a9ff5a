# A raised record kept a later one out

**Found by** a model working as a tester of [the Kafka sink's origins](../kafka-origins.md), in 3 runs of 3.

**How it showed.** A put came from a clock that was 60 s fast. The topic grew, a put came in the new partition, and then one in the old. 23 of 50 keys kept the second of the three.

**Cause.** The second was raised to the fast clock's time, and its own was forgotten. The third was not known to follow it.

**Fix.** A raised origin keeps its own time, and what it was raised above (`Origin.Raise`). Two records that both follow the fast one are ordered by their own times.

**Test.** Keys of `KafkaModelIT` now get right timestamps after a move.

**Cost.** A raised origin stores three more numbers.

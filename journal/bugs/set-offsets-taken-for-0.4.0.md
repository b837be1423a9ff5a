# Offsets that an operator had set were taken for 0.4.0's

**Found by** a model working as a tester of [the Kafka sink's origins](../kafka-origins.md), in 3 runs of 3.

**How it showed.** A sink's first offsets were set by hand, on an index that was not empty and a topic that had grown. After a replay, 27 of 50 keys kept the older record.

**Cause.** Any committed offset with no checkpoint passed for 0.4.0's. The records before it went with their offsets as versions, and with no origin.

**Fix.** They keep their usual versions and origins. The version that 0.4.0 would have given goes along as `formerly`, which counts only against a version with no origin.

**Test.** `OriginsTest.aRecordThatMayHaveBeenSentWithNoOriginLosesOnlyToSuchWrites`.

**Cost.** One more member in such a line's origin. It is not stored.

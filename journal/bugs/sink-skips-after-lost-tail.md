# The Kafka sink skipped the records that took a lost tail's offsets

**Found by** a model working as a tester.

**How it showed.** A power cut cost a partition its last 40 records, but not the sink's offset. Producers passed the old end before the worker was back, so the sink never read the first 40 new records, and ran on.

**Cause.** It noticed a shorter log only while that was still shorter.

**Fix.** A checkpoint has the partition's leader epoch, which comes with each end offset. When that has risen, the task reads the last 1,000 offsets before its position again. A record of a later leader there fails it, with the cure.
Comparing timestamps was the first idea, but a producer's fast clock would have failed a right feed.

**Test.** `KafkaTopicIT.aTailThatKafkaLostAndWroteAgainStopsTheTask` failed without it.

**Cost.** One such read for each change of a leader. If all 1,000 were aborted or compacted, nothing shows.

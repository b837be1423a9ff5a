# Offsets that expired hid the records that had expired too

**Found by** a model that tested the sink's checkpoints.

**How it showed.** A connector was stopped until Kafka had dropped its offsets and 100 tombstones. It resumed as if it were new, and the listings stayed.

**Cause.** The copies of the checkpoints were in a second group, which expires as the first does. And an offset ahead of the copy counted only if it was committed.

**Fix.** The copies are in a compacted topic. A sink with no offset goes by its copy if the cluster is the one that it fed, for retention and for compaction. The copies also outlive a deleted topic,
so one that is replaced while the worker is down now outranks the old one, whatever its timestamps.

**Test.** `KafkaTopicIT.recordsThatExpireUnreadStopTheTaskAndABackfillNeedsNoneOfThem`, and `aTopicOfOlderTimestampsReplacesOneWhileTheWorkerIsDown`, which was expected to fail.

**Cost.** Rights on that topic in place of the group, and a producer in each task. A task reads the topic whenever it gets partitions. Nothing fences the copies, but an old one only sends the sink further back.

**What failed.** Copies were first made every 10 s, and the second test failed: the killed worker's was older than its last write. They are now made at each commit, up to 3.5 KB a second for each partition.
What a killed worker wrote since its last commit can still outrank a new topic of older timestamps.

# A filtered sink of compacted patches failed, and stayed so

**Found by** a model working as a tester, in 2 runs of 2. It came with [the check for compacted patches](sink-misses-removed-records.md).

**How it showed.** The task failed at its first filtered record, with nothing compacted. Raising `min.compaction.lag.ms` did not cure it.

**Cause.** A record that Connect filters out leaves the same gap as one that Kafka compacts, and the checkpoint keeps the setting that failed a task. It kept it for a new cluster too.

**Fix.** Before it fails, the task reads the gaps from Kafka. If every record is still there, none was compacted, whatever the settings. Starting over on another cluster forgets the setting.
Forgetting it when it is raised would have [hidden records that are really gone](raised-retention-hides-gap.md).

**Tests.** `KafkaTopicIT.aFilteredPatchIsNotTakenForACompactedOne` failed without it. `CheckpointTest.anotherClusterHasNoRecordAndHasMissedNone` covers starting over.

**Cost and limits.** While the sink is further behind than the settings allow, a poll with a gap is read twice.
Kafka gives no reader a transaction's marker, so that gap cannot be told from a compacted patch. Such a topic still needs `min.compaction.lag.ms` beforehand, or `accept.gaps.until` once the task has failed.

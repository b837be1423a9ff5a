# A replay after a restore missed compacted tombstones

**Found by** a model that tested the connectors of 0.4.0 on a real broker and worker.

**How it showed.** All 100 listings that were deleted since the backup came back for good.

**Cause.** Their tombstones were gone, and the sink took any gap in the offsets as harmless.

**Fix.** No replay can mend that, so the task fails and names the cure. It does so at a gap in a compacted topic, if the index was last caught up more than `delete.retention.ms` ago, and at any gap that retention made.

**Test.** `KafkaRecoveryIT.aRestoreThatNeedsCompactedTombstonesStopsTheSinkUntilItStartsOver`, and for retention `KafkaTopicIT.recordsThatExpireUnreadStopTheTaskAndABackfillNeedsNoneOfThem`.

The options and the costs are in [the design](../kafka-checkpoints.md).

# Raising `delete.retention.ms` hid tombstones that were gone

**Found by** the model that tested the sink's checkpoints.

**How it showed.** After the task had failed, that setting was raised and the task restarted. 50 deleted listings stayed.

**Cause.** The gap was judged by the present setting.

**Fix.** The setting that failed a task is committed in the checkpoint, and counts until the sink has caught up.

**Test.** `KafkaRecoveryIT.aRestoreThatNeedsCompactedTombstonesStopsTheSinkUntilItStartsOver`.

A setting that is raised before any task has met the gap still hides it.

# 0.4.0's sink took over in the middle of an upgrade

**Found by** the model that tested the sink's checkpoints.

**How it showed.** The upgraded worker stopped while an old one was in the group. 100 of 100 changes were dropped, and stayed lost once every worker was new.

**Cause.** The task's class was renamed to keep old workers out, but an old connector names the old class again. Its writes were stale, and its commits erased the checkpoints.

**Fix.** Before its first write, every 10 s and at its end, a task copies its checkpoints to a second consumer group, for which [a topic](expired-offsets-hide-gap.md) now stands. If an offset with no checkpoint is ahead of the copy, it goes on from the copy. After a rewind, the copy keeps unread records newer than all others.

**Test.** `KafkaTopicIT.nothingIsLostWhenTheCheckpointIsOverwritten`.

**Cost, and what is left.** The sink needs a right on that group, and skipping ahead needs `accept.gaps.until`. The index is still behind while the old sink runs. Keeping offsets as versions until keys move was not built: an operator's offset looks just like 0.4.0's.

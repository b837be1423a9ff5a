# Kafka lost a tail that the sink had written and not committed

**Found by** a model working as a tester, in 4 runs of 4.

**How it showed.** The sink wrote ten records. The broker died before their commit, lost them, and gave their offsets to other keys. The task ran with no lag, and 10 of 40 listings kept the lost values.

**Cause.** The check of Kafka's log looks before the checkpoint's furthest offset, and that was saved only after the write. A worker that lived did no better, since Connect restarts its tasks when the broker has been away.

**Fix.**
- Before a poll is written, the task commits how far it goes and under which leader. The committed offset stays behind the write, as before.
- A new task also takes the furthest offset from the checkpoint's copy. A task saves that as it ends, so it is there even if Kafka lost the commit too.
- A poll that is first seen under a new leader is read again. It may have come from the former one, and would have passed for the new one's. This came of reading the code, and has no test of its own.

**What failed.** The first try kept a lost partition's checkpoint in the task's memory. With the commits lost too, the script still showed 10 wrong listings, because Connect had replaced the whole task.
Committing only once for each leader would be cheaper, but then every change of leader after a crash would look like a loss.

**Tests.** `KafkaTopicIT.aLostTailStopsTheTaskThoughItsOffsetsWereNeverCommitted`, and `known-issues/run uncommitted-tail-is-hidden`, whose two cases each showed 10 wrong listings without their part of the fix.

**Cost.** One more request to Kafka for each poll with records, not measured. The sink writes nothing while its group's coordinator is away.
If a task dies between that commit and its write, and Kafka loses those records, the next one fails though the index is right.

**Still open:** [a tail that is lost with its commit](tail-lost-with-its-commit.md).

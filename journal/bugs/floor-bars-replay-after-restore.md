# After a restore, the version floor kept out the sink's replay

**Found by** a model that tested the sink.

**How it showed.** A backup older than `--keep-deletes` was restored. Over 11,000 records that the index had once taken went to the dead letters, beside running tasks.

**Cause.** Replayed tombstones are old at once, so the partition that is ahead raises the floor over the others' records.

**Fix.** A checkpoint keeps the offset from which it went back. A record before that offset and below the floor fails the task, with the cure. The manual says to turn the unit off for the replay.

**Test.** `KafkaRecoveryIT.aFloorAboveWhatARestoreLostStopsTheSinkUntilTheNextRestore`, which follows the cure.

| other option, not built | why not |
| --- | --- |
| Write the record at the floor, or with no version | It may be older than a delete that was forgotten. |
| Keep all partitions in step by timestamp | Tasks would wait for each other at every poll, and other feeds raise the floor too. |
| The sink turns the unit off | Its key may only write. |

**Cost.** An operator who leaves the unit on must restore twice.

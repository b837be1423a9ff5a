# A fast clock's record fails a replay if it was first left out

**Found by** the model that fixed [a replay of patches](patch-replay-fails-after-fast-clock.md).

**How it shows.** A record whose clock is 5 s fast is filtered out, and a later one of its key is written. A replay without the filter fails with "its log has gone back". No listing is wrong.

**Cause.** The index never saw the record, so the later one was not raised to its time. It has a lower offset and a time after that one's reading, just as a record at a reused offset has.

**Options.** Allowing for a fast clock there would drop, unseen, the records that follow a quick loss in Kafka. The sink could read the stored offset from Kafka and compare its time, but the refusal does not name it, and compaction may have removed it.

**Fix.** The second option. The refusal now names the stored record's offset and its own time. The sink halves the batch until the refused record stands alone, and reads that offset from Kafka.
If a record of that very time is there, the log has lost nothing up to it. So the refused record was already there when that was read, and its clock is fast. It is sent again with `"ahead": true` in its origin, which spares it this one check.

Compaction proved to be no objection: it removes the later record of a key only with the earlier one, and that is then not replayed.

Two ways round the new member were weighed. Leaving the record out would lose a patch's other fields. Sending it with the stored time would let it win over itself at the next replay.

**Cost and limits.** Each such record costs a few small writes and a read. A real loss now fails the task after the records before it in the batch were written, and not before.
The task still fails if a transform changes timestamps, or if the stored record was raised twice and its time was not the greatest of those. A leader of 0.5.0 names no record, so it fails there too.

**Tests.** `KafkaTopicIT.aFastClockIsToldFromAnOffsetThatWasUsedAgain` has both outcomes. Also `OriginsTest.theRefusalNamesTheLaterRecordAndSparesOneWhoseClockIsKnownToBeAhead` and `known-issues/run unfiltered-fast-clock-fails-replay`.

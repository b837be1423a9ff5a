# A fast clock's record fails a replay if it was first left out

**Found by** the model that fixed [a replay of patches](patch-replay-fails-after-fast-clock.md). It is open.

**How it shows.** A record whose clock is 5 s fast is filtered out, and a later one of its key is written. A replay without the filter fails with "its log has gone back". No listing is wrong.

**Cause.** The index never saw the record, so the later one was not raised to its time. It has a lower offset and a time after that one's reading, just as a record at a reused offset has.

**Options.** Allowing for a fast clock there would drop, unseen, the records that follow a quick loss in Kafka. The sink could read the stored offset from Kafka and compare its time, but the refusal does not name it, and compaction may have removed it. Neither was built.

**Test.** `known-issues/run unfiltered-fast-clock-fails-replay` is expected to fail.

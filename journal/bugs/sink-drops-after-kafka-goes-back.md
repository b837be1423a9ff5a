# After Kafka went back in time, new records were dropped as stale

**Found by** a model working as a tester, in 2 runs of 2.

**How it showed.** The broker restarted from an older image of its disk, so the topic, the offsets and the checkpoints went back together. Every key was then sent anew. 50 of 100 listings kept their old value, and 25 of those had been deleted.

**Cause.** In one log the higher offset wins, and only the index still knew the lost offsets.

**Fix.** The index keeps when each record was read. A record with a lower offset and a timestamp after that reading is now refused, and the task fails with the cure, as it does when it sees offsets go back by itself.
Letting it win was the first idea. But the index would keep the other records that Kafka had lost, and a task that stood still could revive a compacted record of a fast clock.

**Test.** `OriginsTest.aRecordIsRefusedThatWasSentAfterALaterOffsetWasRead` failed without it.

**Cost and limits.** The task fails only at the first record that would be dropped. Timestamps that are not the time of sending, or are over 10 s ahead of the worker's clock, show nothing.

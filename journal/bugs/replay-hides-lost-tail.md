# A replay hid a tail that Kafka had lost and written again

**Found by** a model working as a tester, in 2 runs of 2.

**How it showed.** While the sink was stopped, Kafka lost ten records that the index had, and gave their offsets to others. The offsets were then deleted on the same cluster. The task ran with no lag, and 10 of 40 listings kept the lost values.

**Cause.** `requireSameLog` checked the leader epochs just before the sink's position, and the replay had set that to 0.

**Fix.** The checkpoint keeps the furthest offset that the cluster may have, and the check looks there. Only another cluster or another topic resets it.
The first idea was to check once, before the reset. That misses a tail that is lost during the replay, and one that is lost when a restore sends the sink back to a position before its backup.

**Tests.** `KafkaTopicIT.aReplayHidesNoTailThatKafkaLostAndWroteAgain` failed without it. `CheckpointTest.goingBackForgetsNoRecordThatTheClusterMayHave` covers the other ways of going back.

**Cost.** The checkpoint has one more number, and its prefix is `tessera-4`. No release wrote the former one.
After a restore, the cluster may have any record up to the first position that it does not honour. If Kafka has lost one of those, the task fails, though the backup may lack it too.

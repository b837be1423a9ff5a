# A change to `version.field` dropped every record

**Found by** a model working as a tester of [the Kafka sink's origins](../kafka-origins.md), in 3 runs of 3.

**How it showed.** Default versions gave way to `version.field` as the topic was replaced. All 50 records were dropped as stale, and the tasks were `RUNNING`. Another topic or another connector name did the same, in 2 runs of 2.

**Cause.** Only the partition's own checkpoint knew that versions had come from timestamps.

**Fix.** The stored origin keeps the version's kind. The index refuses a feed's own version below one that came from a timestamp, and the sink fails with the cure.

**Test.** `OriginsTest.aFeedsOwnVersionIsRefusedBelowOneThatWasMadeOfATime`.

**Cost.** Stored origins have flags, and checkpoints a new format. Such a connector fails until it has a `version.base`.

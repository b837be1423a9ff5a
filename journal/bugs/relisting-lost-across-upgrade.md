# A put that tied with 0.4.0's tombstone was dropped unreported

**Found by** a model working as a tester of [the Kafka sink's origins](../kafka-origins.md), in 2 runs of 2.

**How it showed.** With `version.field`, 0.4.0 applied tombstones of version 5, and the upgraded sink got puts of version 5. All 50 listings were missing, with no dead letter.

**Cause.** While a listing is absent, a record loses a tie with a version that has no origin.

**Fix.** The put still loses, since that delete may be one by HTTP that came ahead of the feed. It is now reported as `missing`, and gets a dead letter.

**Test.** `KafkaVersionsIT.aTombstoneWinsATieWithAPutThatNoCheckpointKnows` demands the dead letter. The tester's script was not rerun.

**Cost.** The listing stays absent.

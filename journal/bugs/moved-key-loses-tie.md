# A tombstone with its row's version was dropped after keys had moved

**Found by** a model that tested the sink.

**How it showed.** After a partition was added, 109 of 200 deleted listings stayed, and after the topic was replaced, all did.

**Cause.** A task guessed from its own checkpoints which versions might tie, and a moved key's were in none.

**Fix.** A delete always wins a tie, so nothing is guessed. See [`redelivery-revives-deleted`](redelivery-revives-deleted.md).

**Test.** `KafkaVersionsIT.aTombstoneWinsATieWithAPutThatNoCheckpointKnows`.

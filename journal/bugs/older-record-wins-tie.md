# Of two records with one version in two partitions, the older won

**Found by** a model that tested the sink.

**How it showed.** With `version.field`, a put, an added partition and a tombstone of the same version were read at once. 98 of 200 deleted listings stayed.

**Cause.** A tie went to the record that was written last. [Letting every delete win](redelivery-revives-deleted.md) turned that round: an older tombstone removed a later put. `Ties` also compared the offsets of two partitions.

**Fix.** `Ties` goes by timestamps between partitions. A tombstone whose key may have moved since wins a tie only once [no other partition has a later record](../kafka-moved-keys.md).

**Test.** `KafkaVersionsIT.aTombstoneLosesATieWithALaterPutInAnotherPartition`, `TiesTest`.

**Cost, and what is left.** Such a tombstone takes a read and a second write. A later put whose earlier record another task wrote still loses, with a dead letter.

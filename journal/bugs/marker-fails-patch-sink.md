# A transaction's marker is taken for a compacted patch

**Found by** the model that [told filtered records from compacted ones](filtered-patches-stay-failed.md).

**How it shows.** With `operation=patch` and a compacted topic whose `min.compaction.lag.ms` is 0, the first transaction fails the task. Nothing was compacted, and no listing is wrong.

**Cause.** Kafka's consumer passes over a marker just as it does over a compacted record.

**Options.** Allowing one missing offset after each record would hide a lone compacted patch. The batches' headers tell the two apart, but only a client of Kafka's wire protocol sees them. The second was built, for 0.6.0.

A consumer whose fetches hold one batch was weighed too, since it needs only the public API. Its position moves by one at a marker. But it moves just so at a batch whose last record was compacted, so that would hide a loss.

**Fix.** Where the task would have failed, it fetches the gap's batches from the partition's leader (`BatchReader`). An offset is accounted for if a control batch or any record stands there, aborted or not. A whole batch is known by its header, and only one that was compacted is decompressed.
This replaces the second reading by a consumer, which found only [filtered records](filtered-patches-stay-failed.md).

**Cost and limits.** It uses Kafka's `NetworkClient`, which is no public API. The sink was already bound to 4.4, and loads that class only at such a gap. It takes the consumer's settings. One run by hand had SASL over TLS, transactions of 3 MB and a restart of the broker. No test has several brokers.
Once Kafka's cleaner has removed a marker or an aborted record, nothing says what stood there. A sink that is that far behind still fails.

**Tests.** `KafkaTopicIT.neitherAFilteredPatchNorATransactionIsTakenForACompactedPatch`, `BatchReaderTest` and `known-issues/run marker-fails-patch-sink`. `aPatchThatIsCompactedUnreadStopsTheTask` guards what must still fail.

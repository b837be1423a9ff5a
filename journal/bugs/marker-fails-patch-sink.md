# A transaction's marker is taken for a compacted patch

**Found by** the model that [told filtered records from compacted ones](filtered-patches-stay-failed.md). It is open.

**How it shows.** With `operation=patch` and a compacted topic whose `min.compaction.lag.ms` is 0, the first transaction fails the task. Nothing was compacted, and no listing is wrong.

**Cause.** Kafka's consumer passes over a marker just as it does over a compacted record.

**Options.** Allowing one missing offset after each record would hide a lone compacted patch. The batches' headers tell the two apart, but only a client of Kafka's wire protocol sees them. Neither was built.

**Test.** `known-issues/run marker-fails-patch-sink` is expected to fail.

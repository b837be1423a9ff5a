# tied-patch-lost-unreported

**Open, with no attempt yet.** Found by a model that tested the fixes of the Kafka sink, in two runs of two. The fix of [`redelivery-revives-deleted`](bug-redelivery-revives-deleted.md) caused it.

**How it shows.** After a restart the sink can drop a tied patch, with no dead letter.

**Cause, by reading.** `noteLostTies` gets only the last patch of each version.

See [why these fixes stay, and what to try](first-fixes-of-0.5.0.md#the-sink).

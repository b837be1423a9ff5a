# repeated-tombstone-deletes-again

**Open, with no attempt yet.** Found by a model that tested the fixes of the Kafka sink, in two runs of two. The fix of [`redelivery-revives-deleted`](bug-redelivery-revives-deleted.md) caused it.

**How it shows.** With `version.field`, a replayed tombstone deletes a listing that was put again with no version.

**Cause, by reading.** Every tombstone is sent with `or_equal`. 0.4.0 does not have it.

See [why these fixes stay, and what to try](first-fixes-of-0.5.0.md#the-sink).

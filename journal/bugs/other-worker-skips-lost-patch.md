# On another Kafka's worker, the sink could forget a lost patch

**Found by** a model that [tested the fix](../testing-the-last-fixes-of-0.6.0.md) of [the marker](marker-fails-patch-sink.md). No release has it.

**How it showed.** The sink runs on a worker of Kafka 4.1.1, though the manual asks for 4.4. A patch was compacted unread, and the task failed with a bare `ClassNotFoundException`. Once `min.compaction.lag.ms` was raised, it went on without the patch. On 4.4 it stayed failed.

**Cause.** `BatchReader` uses classes that 4.1 has elsewhere. The error came before the task had committed the lag under which it fell behind, which is what keeps it failed.

**Fix.** If that class cannot be linked, the sink warns and reads the gap with a consumer, as 0.5.0 did. A marker then counts as removed, and a real loss fails the task in the usual way.
Refusing such a worker at the start was the other option. It would stop sinks that never meet such a gap.

**Test.** `known-issues/run other-worker-skips-lost-patch` failed before.

# Compaction hides a key's highest version from the Kafka sink

**Open. Found by** a model working as a tester. `known-issues/run compaction-hides-highest-version` shows it.

**How it shows.** With `version.field`, a key's highest version is followed by a late one, and Kafka compacts the first before the sink has read it. 8 of 20 listings were wrong beside a running task.

**Why no rule mends it.** The versions 5, 3 and the versions 2, 3 are compacted to the same log. The second is the usual feed of a database, and must go on. A sink can tell neither from the other, nor a removed record from a transaction's marker.

| option, all by reasoning | why not |
| --- | --- |
| Fail at any gap that is older than `min.compaction.lag.ms`, [as for patches](sink-misses-removed-records.md) | That is 0 by default. Every compacted feed with transactions or a filter would fail, though its versions only rise. |
| Fail only if no transaction explains the gap | It still stops a right feed after each pause, and misses feeds with transactions. |
| Fail at a stale record after a gap | A late version that lies between the stored one and the removed one is not stale. |

The manual says to set `min.compaction.lag.ms` if versions can fall. Without it Kafka itself loses the newest state, for any consumer.

## The silence, where the lag is set

A model that weighed the stated limits saw that an operator who did as the manual said still got no failure. The sink heeded `min.compaction.lag.ms` only for patches, so one that was away for longer went on with wrong listings.
It now heeds it under `version.field` too, whenever it is above 0. The objection about transactions has lapsed, since the sink reads the log's own batches to tell a marker from a removed record.

**Test.** `KafkaVersionsIT.aVersionThatIsCompactedUnreadPastTheTopicsLagStopsTheTask`.

**Cost.** A topic whose versions only rise, and that has a short lag for some other reason, now fails a sink that was away for longer. `accept.gaps.until` lets it go on.

**What remains** is the lag of 0, which the known issue's script has. The first argument above holds for it.

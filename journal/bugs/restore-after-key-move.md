# A replay after a restore undid moved keys

**Found by** a model that tested the connectors of 0.4.0 on a real broker and worker.

**How it showed.** After added partitions, a restore and the manual's rewind, 97 of 200 listings were stale or revived.

**Cause.** Old records were replayed with the raised `version.base`, and beat newer ones in the new partition.

**Fix.** Versions come from the records, so a replay gives the same order. The sink also rewinds by itself.

**Test.** `KafkaRecoveryIT.aRestoredClusterIsBroughtUpToDateThoughKeysHaveMoved`.

**What failed.** At first a partition that was added after the backup had only tokens that the restore gave up, and its task failed. The test showed that. Its first position now takes the topic's oldest token. The options and the costs are in [the design](../kafka-checkpoints.md).

# A recovery past a lost record left two primaries

**Found by** a tester, a model that had not written the code, on the real programs of 0.4.0. Another found it as `partitions-get-two-primaries`.

**How it showed.** A zone that had been dropped from every group got new coordinators, and each group was recovered there. Both sides acknowledged writes under one cluster id, and one later erased its own.

**Cause.** Rule 6 of [recovering partitions](../recovering-partitions.md) held that no unknown group can write behind the others' backs. All the groups can, together.

**Fix.** `recover` is refused after a lost record, as with one partition. The special cases in `ForcedRecovery` and `Candidate` are gone. The way out is [a new cluster with partitions](../new-partitioned-cluster.md).

**Tests.** `NewPartitionedClusterTest.rowsThatWorkUnseenKeepTheirIdAndTheirWrites`, with a weakening. `StoppedPartitionIT` and the random runs now found a cluster where they used that `recover`.

**Cost.** Applications must reconnect after a lost record that the nodes cannot write again.

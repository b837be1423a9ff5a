# A partition with new addresses could not be recovered

**Found by** a tester, a model that had not written the code, on the real programs of 0.4.0.

**How it showed.** A partition lost its builder in a power cut, and the others returned at new addresses. No write was lost, and every kind of `recover` was refused.

**Cause.** No member can be fenced at a new address, and `--new-cluster` was refused with partitions.

**Fix.** There is now [a new cluster with partitions](../new-partitioned-cluster.md).

**Tests.** `NewPartitionedClusterTest.everyGroupGoesOnAfterTheRecordsAndOneOfItsDisksAreLost`, and `StoppedPartitionIT`.

**Cost.** A new kind of record, and three messages.

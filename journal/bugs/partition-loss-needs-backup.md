# A group that lost a write sent the whole cluster back to a backup

**Found by** the developers of 0.4.0, who listed it as a known issue.

**How it showed.** One partition lost every copy of its last write. No `recover` went on, and the writes of all partitions since the last backup were lost with it.

**Cause.** Nothing could bring groups to one state but the same rounds, and no log is rolled back.

**Fix.** In [a new cluster with partitions](../new-partitioned-cluster.md), a group skips the rounds that it cannot get, if the operator names that loss. A partition can also give up one piece, and then goes on in that way.

**Tests.** `NewPartitionedClusterTest`, with four weakenings.

**Cost.** The batches since the loss are torn, which is why it takes `--give-up`. Their tokens get `write_lost`.

# A repeat of a batch that was given up got 200

**Found by** a tester, a model that was set to break [the new cluster with partitions](../new-partitioned-cluster.md).

**How it showed.** After a partition's last writes were given up, a client repeated a put under its key. It got 200, and the listing was not there.

**Cause.** The primary keeps its receipts. As [after a salvage](repeat-acknowledges-given-up-write.md), only the token in the answer showed the loss, and a client that does not read with it never learns.

**Fix.** Such a repeat, or a settle, gets `write_lost`, with one partition too. The earlier fix avoided a refusal because that says that nothing was applied. This one is not `remembered`, and says that the write was applied and may be partly lost. Applying it again would double an `add` that survived.

**Tests.** `NewPartitionedClusterTest.aPartitionThatHasLostWritesGoesOnOnlyOnceTheyAreGivenUp`, with a weakening, and `SalvageTest.aRepeatOfAnEarlierBatchGetsNoTokenThatVouchesForIt`.

**Cost.** A batch in those seqs that lost nothing gets that answer too, for the minutes that its key lasts.

# A partition that kept no round could not be recovered as advised

**Found by** the model tester of the operator's tools, once.

**How it showed.** After a restore, the first log file of a partition's builder was zeroed, and its standby was emptied. `--give-up log` was refused and advised `--new-cluster`. That founded a cluster which waited, and `--give-up log` then got "no primary has agreed".

**Cause.** `Salvage` took a log without rounds for that of a cluster without partitions, and `RoundsEnd.isSalvaged` needs a round too. So the recovery asked for the primary's agreement, which a salvaged log never gets.
A restore counts rounds from 0, but a young cluster that loses its first round has the same fault. The tester's short script held, probably because an empty round precedes the first write.

**Fix.** `Salvage` goes by the node's group, and leaves a partition at round 1 or later. That number names no round, as after any salvage. A flag would have needed a field in the checkpoint and on the wire.

A salvage that leaves a partition nothing at all, not even a configuration, went round in the same circle. It is now refused with the advice that a lost checkpoint gets: empty the damaged nodes, and found a new cluster.

**Tests.** `NewPartitionedClusterTest.aPartitionThatKeepsNoRoundGoesOnAsAdvised` failed with each of the tester's two refusals. `soDoesOneThatKeepsNothing` has the second case. The tester's long script now goes on.

**Cost.** None known.

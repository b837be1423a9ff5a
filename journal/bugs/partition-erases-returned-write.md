# A new cluster erased the one disk that had a partition's writes

**Found by** a tester, a model that was set to break [the new cluster with partitions](../new-partitioned-cluster.md). No release had it.

**How it showed.** A partition started on old disks. The operator brought back a node with its true disk, as the log advised. `--new-cluster` still asked to give those writes up, and that node then dropped them.

**Cause.** The old disks had opened an epoch, which outranks any earlier log.

**Fix.** A partition's takeover that rests on restarted nodes asks the primary first, and waits if that objects. The node that returns is then adopted. If the primary was silent and the old disks have gone on, `--new-cluster` is refused. It names the node with later rounds, and says to empty the others.

**Tests.** `NewPartitionedClusterTest.aPartitionOnOldDisksWaitsForANodeWithItsWrites` and `aLogThatOldDisksHaveOutrankedIsNotErased`, each with a weakening.

**Cost.** Such a takeover takes 1 to 2 s longer.

**What it broke.** The wait used up the time that other nodes give a new leader. An empty node that was copying then deposed it, again and again. Partition seeds 1228 and 3430 showed that. The candidate now counts its silence from the answer.

**Wrong guess.** A partition seemed not to need to ask, since the primary checks every builder. That keeps answers right, but comes too late for the better log.

# A partition on old disks took over while no primary answered

**Found by** a model, from reading, and then shown in the simulator.

**How it showed.** The primary's group was down, and every node of a partition restarted on an old disk. One became builder. Its new epoch outranked the log of any node that then returned with the acknowledged writes.

**Cause.** A partition's candidate took the primary's silence for agreement.

**Fix.** That exception is gone. The candidate keeps its claim and asks again, and `trouble` says so. The primary's own takeover needs only the partitions' nodes and no builder, so neither waits for the other.

With that alone, one missing partition left all the others without builders, and `StoppedPartitionIT` saw them blamed too. So the primary's candidate also answers a takeover, once it has evidence and its group's best log. Its word is as good as those disks.

**Wrong guess.** That a new cluster could deadlock, since a primary that is aligning the groups answers nobody. A partition does not ask until it has a round of the new cluster. `aPartitionThatRestartsJustAsItIsAlignedGetsABuilder` holds that.

**Test.** `NewPartitionedClusterTest.soItDoesWhileNoPrimaryAnswers` failed without the fix. Four tests of later defences got past this one by dropping the question. They now forge a yes, and assert what they did.

**Cost.** After a power cut the builders take over after the primary, about a second later. While the primary's group waits for its own nodes, so does every partition that has wholly restarted. Nothing was served then before either.

# partition-drops-its-log

**Found by** a model, working as a tester. A group of two was killed. Its standby came back with an old disk, and its leader with a bad byte in its log, which it then deleted.
In a partition, the lines of ten acknowledged batches were gone. In the primary's group, `fresh` reads disagreed.

**Cause, fix and cost.** They are those of [one-old-disk-and-a-bad-byte](one-old-disk-and-a-bad-byte.md), since every group repairs and takes over by the same code.

**Tests.** `LastCopyInAPartitionTest` and `LastCopyOfARoundTest` play `aDamagedLogThatGoesFurtherThanAnOldDiskIsWaitedFor` in each kind of group.

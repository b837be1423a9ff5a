# An old backup that was cloned into partitions never served

**Found by** a model tester. A backup of 0.2.0 was restored with `--clone --partitions 2`. Every command exited with 0, and the nodes waited for good.

**Cause.** A record with new formats, no origin and no lease, beside a log of format 2, is taken for one that an old node rewrote without evidence. A partitioned restore raises the record's formats, and a clone has no origin, so it had all four signs.

**Fix.** A partitioned record is never taken for that, since no release before 0.4.0 can read or write one.

**Test.** `ClusterRecordTest.anOldBackupThatIsClonedIntoPartitionsIsNotTakenForThat` failed before. **Cost.** None.

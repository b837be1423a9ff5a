# restore-forgets-torn-batch

**Found by** a model, testing [new clusters with partitions](../new-partitioned-cluster.md).

**How it showed.** A recovery tore a batch, whose repeat then got `write_lost`. After a backup and a restore it got 200. And after `--give-up last-keys` and a restore, the token of a write that was there got `write_lost`.

**Cause.** A restore dropped the rounds' terms, and took each seq's epoch from the ordering group's own. The two agree only until an alignment.

**Fix.** The restore turns the rounds' terms into terms of the log that hold no record. Keeping them as they were would not do for one partition, where no round would ever end the last of them. No format changes.

**Tests.** `JointBackupTest.aTornBatchIsStillLostAfterARestore`, into one partition and two, and `aWriteThatOnlyThePartitionsHadKeepsItsToken`. The tester's script holds.

# `take --keep` removed the backup of writes that were given up

**Found by** a tester, a model that had not written the code, on the real programs of 0.4.0.

**How it showed.** After a recovery of a partitioned cluster, the next `take --keep 1` removed the only backup of the lost writes.

**Cause.** `EpochHistory.givenUp` looked only at jumps in `EPOCH` records. With partitions a round makes the jump.

**Fix.** It also reads the rounds' terms: one whose epoch is forced has passed the seqs up to its opening. The script's own recovery, past a lost record, is now refused. In its place a new cluster names the last seq that it has inherited, by which backups are spared too.

**Tests.** `GroupRecoveryTest.aRoundThatNoPartitionHasIsGivenUpWholeAndItsSeqIsPassed`, with a weakening.

**Cost.** None.

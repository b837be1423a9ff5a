# A partition took another's forced epoch for the primary's

**Found by** a tester, a model that had not written the code, on the real programs of 0.4.0.

**How it showed.** A partition was recovered while a node of another had an address at which one of the primary's group had been. That node then took no more rounds.

**Cause.** The question for the primary reached it, and it promised the epoch in it without looking at the asker's group.

**Fix.** A message now names its addressee. One from 0.4.0 does not, and the promise now outlives a restart, so a partition also heeds that question only from the primary's group.

**Tests.** `GroupRecoveryTest.aPartitionPromisesNothingToAnother`, with a weakening.

**Cost.** None.

# An idle cluster with partitions refused one large read

**Found** by a model that tested 0.4.0. 8 of 12 gets of 60 MB got `overloaded` on heaps of 512 MiB.

**Cause.** The partitions' replies were charged to the heap's pool, and again to the searches' share. So a large answer always ran on a loan, which its own bytes called in.

**Fix.** They are charged only to the pool.

**Test.** `GatheredLimitsTest.aLargeAnswerIsNoLoanAndIsMergedOffTheLoop`. No cost is known.

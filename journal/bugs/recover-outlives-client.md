# `recover` went on after its client had left

**Found by** the recovery tester, a model, as a lead from reading.

**Cause.** The client was confirmed once, before a roll call of up to 20 s. An operator who stopped the command in that time, to bring the nodes back after all, still lost their writes.

**Fix.** The client is confirmed again after the roll call, before each claim or salvage. Once the epoch is claimed the recovery runs to its end, and a node that returns with a better log ends it.

**Test.** `ForcedRecoveryTest.nothingIsGivenUpForAnOperatorWhoHasLeftDuringTheRollCall`, which fails under the weakening `FORCED_FOR_NOBODY`. **Cost.** None.

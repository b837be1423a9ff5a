# After a lost ensemble, a stale node led without the one that had the writes

**Found by** a second tester of the operator's tools, a model, on the last release. A node whose log named an old group restored the record, and that group passed for evidence with an emptied primary.

**Cause and fix.** See [the empty history](empty-history-after-lost-coordinators.md): a roster is restored only when its primary and a standby answer with their listed disks.

**Test.** `LostRecordTest.anOldPrimaryThatRestartsAndEmptyNodesReuseNoEpochOfItsSuccessor`, which fails under `LOST_RECORD_FROM_ANY_NODE`. **Cost.** As there.

# A standby that reached nobody deposed its builder

`isolated-standby-seals`. **Found by** a model tester. With two rows, a standby lost touch with all nodes but not with the coordinators. It took over sealed, and no node served a read.

**Cause.** In a group of two, a node claims with no other's answer, since it cannot tell a dead leader from its own isolation.

**Fix.** With partitions it can tell: it also calls a few nodes of the other groups, and claims alone only if one answers. If none does, it could serve no read anyway.
Two nodes without partitions have nobody else to ask, and one of them serves either way. Waiting for the primary to leave the registry would stop reads for 15 s after a power cut, so that was not built.

**Test.** `SickLinkTest.aStandbyThatReachesOnlyTheCoordinatorsDeposesNobody` and its deaf twin fail without the rule (`SEAL_IN_ISOLATION`). In the tester's script the other five nodes serve.

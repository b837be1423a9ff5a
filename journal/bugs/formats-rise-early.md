# The formats rose while a node of the old release was only stopped

**Found by** the operator's-tools tester, a model. The last machine of a rolling upgrade stayed down for 70 s. The formats rose, so it could not rejoin and no node could go back.

**Cause.** `FormatChoice` asked the group and the registry, which a stopped node has left. The list of known nodes would not have helped, since 0.1.0 does not write itself into it.

**Fix.** The formats wait for every known node until it is removed, and the primary logs whom they wait for. While the formats are those of 0.1.0, each upgraded node adds the
registered nodes to the known ones.

**Tests.** `RolloutTest.theFormatsWaitForAStoppedNodeUntilItIsRemoved`, which fails under the weakening `FORMATS_WITHOUT_THE_STOPPED`, and
`ZooKeeperCoordinatorTest.aNodeThatDoesNotNoteItselfIsKnownOnceAnotherRemembersIt`. `RolloutTest.aNodeOfAnOldReleaseSaysSoAndKeepsItsData` relied on the bug to get a node past
the rise. It removes that node first, and asserts the same.

**Cost.** A node that is gone for good holds the formats back until `tessera remove` is run for it.

**Left.** A node of 0.1.0 that stopped before any other was upgraded has left no trace, and is not waited for.

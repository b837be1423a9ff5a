# A restored node found the original cluster by itself

**Found by** a second tester of the operator's tools, a model, on the last release. While its own coordinators were down, a restored node probed the addresses in its log and deposed the original's primary.

**Cause and fix.** See [the trial restore](restored-nodes-depose-original.md): a node does not start with a group from before its restore, and the original ignores its epoch.

**Test.** `StrangersTest.aLeapThatTheCoordinatorsDoNotKnowDeposesNobody`, which fails under `BELIEVE_A_LEAP`. **Cost.** As there.

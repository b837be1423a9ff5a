# `can_lose_nodes` overlooked a cut link

`can-lose-ignores-cut-link`. **Found by** a model tester. One of three nodes had lost its link to the primary. The third said that any node could be lost, and after its loss no write was taken.

**Cause.** `Survival` knew only of links between standbys, and took any two serving nodes for a possible group.

**Fix.** Each node reports [its failed links](../failed-links.md), and two nodes count as a group only if each reaches the other. A link is reported about 4 s after it fails, and only if it is in use.

**Test.** `SickLinkTest.aStandbyOfOnePartitionWorksPastItsLinkToThePrimary` fails without those reports. In the tester's script all three nodes say 0.

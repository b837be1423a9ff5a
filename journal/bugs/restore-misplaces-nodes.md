# restore-misplaces-nodes

**Found by** a model, working as a tester.

**How it showed.** A cluster of two nodes a group was restored. The empty nodes started before two of the restored ones. One partition was left with a single node, and nothing served.

**Cause.** Placement counted only the nodes that had started.

**Fix.** A node that places the waiting ones first looks at every group's roster. Each node that a roster names counts for that group, and goes there if it waits itself.
A partition that is still to be restored has a stand-in in its roster, so it counts too. Having `restore` enter the place would have missed those, and the restores of 0.4.0.

**Tests.** `GroupsTest.placingCountsRestoredNodesThatHaveYetToStart`, which fails under `RESTORED_NODES_ARE_NOT_COUNTED`, and `PlacementsTest`.

**Cost.** One read for each group when nodes are placed. The zone of a restored node is unknown until it starts, so only then can the others avoid it.

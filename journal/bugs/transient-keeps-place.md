# A stopped `--transient` node kept its place in a partition

**Found by** a model that tested groups.

**How it showed.** Its successor went to another group, which left groups of 2, 4 and 3 nodes and no failover.

**Cause.** The node took itself off the list of known nodes, but not off the placements, as `remove` does.

**Fix.** It gives up its place first, so `remove` can finish whatever it leaves.

**Test.** `ZooKeeperCoordinatorTest.aNodeThatDelistsItselfFreesItsPlace`.

**Cost.** One more change at the coordinators as it stops. The places of nodes that left under 0.4.0 stay taken.

# Upgrading a source stranded its follower of 0.6.0

**Found by** a model testing moves and upgrades, on real processes, twice in two runs. It needs no fault.

**How it showed.** A minute after the source's last node was upgraded, its formats rose. The follower could not read the next record, and refused every read. A forced promotion then gave up all writes since.

**Cause.** The formats waited only for the source's own nodes.

**Fix.** A cluster's [answer to the others](../who-may-write.md) says which formats all its nodes read. An owner raises its own only when every cluster of the history has said so, and one of 0.6.0 says nothing. A follower waits for nobody, so the two cannot wait for each other.
A follower that is gone must therefore be removable before the rise. A primary now swaps its list with the runs that its last survey found upgraded, once all are, and a node answers only the primary that has written to it.

Telling operators to upgrade followers first was the other way. It fails for an old source, and for anyone who has not read it.

**Tests.** `FollowerUpgradeTest`, with a weakening.

**Cost.** A follower that was thrown away holds the formats back until it is removed. `status` and the primary's log say so.

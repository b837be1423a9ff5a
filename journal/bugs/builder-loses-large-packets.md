# A wrong MTU at one builder hung all writes

`builder-loses-large-packets`. **Found by** a model tester. A builder got no packet of over 1,400 bytes. After one listing of 4 KB, writes to every partition hung, and the builder kept its role.

**Cause.** Heartbeats have their own connection, and the stuck one still showed signs of life. So the builder passed for available.

**Fix.** The transport [notices a stuck connection](../failed-links.md). A builder that large messages reach by no way is unavailable, and is asked to hand over. With two rows it is not, since its successor could not commit.

**Test.** `PeerNetworkTest.aConnectionThatLosesLargePacketsIsReportedAndAQuietOneIsNot` and `SickLinkTest.theOthersWorkWhenANodeGetsNoLargePackets` fail without it. In the tester's script both partitions take writes again.

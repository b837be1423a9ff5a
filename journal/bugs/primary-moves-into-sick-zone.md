# A healthy primary handed over into a zone whose large packets got nowhere

**Found by** the model that tested [the fixes for failed links](../failed-links.md), which caused it.

**How it showed.** Two nodes of one zone lost the large packets that they sent to other zones. The primary moved there, and 251 of 255 requests to the four sound nodes failed.

**Cause.** A node took one neighbour that it reached well for proof that the fault was the leader's.

**Fix.** It asks only if it and the nodes that it reaches well outnumber those of that group that it does not.

**Test.** `SickLinkTest.twoNodesWhoseLargePacketsReachOnlyEachOtherLeaveThePrimaryBe`.

**Cost.** With two sides of equal size the leader stays, whichever is sick.

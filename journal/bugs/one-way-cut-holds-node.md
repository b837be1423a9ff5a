# A standby that could not dial the primary refused everything

`one-way-cut-holds-node`. **Found by** a model tester. The primary could still dial it. It never took the log from the other standby.

**Cause.** The primary's invitations arrived five times a second, and each ruled out other parents for a second.

**Fix.** A node ignores the invitations of a primary to which [its link is cut](../failed-links.md). Its writes take a detour.

**Test.** `SickLinkTest.aStandbyOfOnePartitionWorksPastItsLinkToThePrimary` fails when the node ignores the transport's reports. In the tester's script it serves 40 of 40 reads and takes 4 of 4 writes.

# No node could register under just the rights that the manual lists

**Found by** the tester of the operator's tools, a model, on an existing ensemble. `/tessera` had been made beforehand with `cdrw` and an entry for `world:anyone`. The last release served there, and each upgraded node logged NOAUTH for good.

**Cause.** A node with secrets closes an open `/tessera` before it first lists the registry. That takes the admin right, and its failure failed the listing.

**Fix.** If that right is lacking the node warns and goes on (`Enclosure`). The ensemble's owner chose the ACL, and the last release ran under it. A `/tessera` that Tessera made without secrets grants the right, and is closed as before.

**Test.** `RefusalsTest.aZnodeWhoseAclMayNotBeSetIsUsedAsItIs` failed before. **Cost.** Such a znode stays as open as its owner made it.

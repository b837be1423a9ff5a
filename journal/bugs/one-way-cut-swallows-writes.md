# A third of a ready node's writes hung

`one-way-cut-swallows-writes`. **Found by** a model tester. A partition's standby could not dial the primary, which could dial it. Of 60 writes, 21 got `outcome_unknown`.

**Cause.** `PrimaryRoute` took any message from the primary for proof that the way there worked.

**Fix.** Only an answer proves [a link](../failed-links.md). Until then, writes take a detour.

**Test.** `SickLinkTest.everyNodeReadsAndWritesPastOneLink` fails when the node ignores the transport's reports. In the tester's script 60 of 60 writes are saved.

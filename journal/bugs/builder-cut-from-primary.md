# One failed link stopped all reads and writes

`builder-cut-from-primary`. **Found by** a model tester. A minute after the link between the primary and one builder failed, none of nine nodes took a write or served a read.

**Cause.** Rounds and vouches used only the direct link. Each leader was well within its own group, so neither was replaced.

**Fix.** They [take a detour](../failed-links.md), and `trouble` names the link. That entry has the options and the costs.

**Test.** `SickLinkTest.everyNodeReadsAndWritesPastOneLink` fails when the node ignores the transport's reports. In the tester's script all nine nodes now write and read.

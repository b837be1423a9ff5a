# A new cluster took its ancestry from the node that was asked

**Found by** a model that tested the operator's tools.

**How it showed.** A cluster that had been promoted lost a machine and its coordinators, and `recover --new-cluster` was sent to the new, empty node. Every earlier token then got `write_lost`, though its write was there, and `backup take` called the directory another cluster's.
If the cluster was a first source that had been forced back, the "new" cluster kept the old id.

**Cause.** The founding named the history of the asked node's own state, and an empty node falls back on the coordinators' id. So the real history was no ancestor.
In the second case the log already had the coordinators' id as an ancestor, so nothing seemed left to log, and the cluster never stood alone.

**Fix.** Each node's report has its history's id, and the founding takes those of all the named nodes. The coordinators' id stays the last, by which a founder is admitted.

**What remains.** A report has the history of the node's committed state. If every named node stopped between a forced promotion's record and hearing of its commit, that history is still left out.

**Test.** `FollowerRecoveryTest.aNewClusterDescendsFromItsLogsHistoryWhicheverNodeIsAsked`. All four cases, with one partition and with two, failed without the fix.

**Cost.** One more number in a report.

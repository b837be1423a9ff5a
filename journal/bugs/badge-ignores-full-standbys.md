# The dashboard was amber while nothing could commit

**Found by** a model, working as a tester. With both standbys' disks full every put got 503, beside "Serving, but needs attention".

**Cause.** The badge worked out for itself whether a group can commit, and knew two reasons.

**Fix.** It also shows the leader's own word that it cannot.

**Test.** `DashboardIT.aPartitionThatCannotCommitIsNamedInRed`, which fails without it. The script holds. **Cost.** None.

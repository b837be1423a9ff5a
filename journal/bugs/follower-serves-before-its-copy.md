# A follower's node served before it had copied an empty source

**Found by** the simulator, in `followers` seed 600210 on `ee57a51a`: "seq 0 of cluster 7 names two states".

**Cause.** A vouch for seq 0 is reached by any state. So a node that had not yet applied the first copy served its own empty state, with a token of the follower's epoch. The source would have taken that token for one from its future.

**Fix.** A node does not serve while its role is `COPYING`.

**Not chosen.** Every token of seq 0 could count as reached. But a fresh read after a forced recovery that gave up all writes would then pass on a node that still has them.

**Test.** `FollowerCopyTest.noNodeServesBeforeItHasACopyEvenOfAnEmptySource` fails without the fix.

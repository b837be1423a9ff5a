# Two promoted followers both took writes for good

**Found by** a model that read [what an earlier fix left](second-follower-forks.md), on real processes.

**How it showed.** One follower was promoted as planned, and the source was stopped, as the manual says. The other was then forced. Both took writes, though they could reach each other.

**Cause.** Followers learned of each other only from the source's answer to a deposing.

**Fix.** [Every cluster of a history knows the others](../who-may-write.md). A forced one logs them all as rivals, and goes on asking them even after `--source-is-gone`.

**Tests.** Three scenarios of `SecondFollowerTest`, two with weakenings. Its four older ones now drop the new answers, so that they still test the chain through the source.

**What is left.** Two followers that never ran while the source could reach both still meet only through the source.

# A follower stalled at each large merge

**Found by** [the first runs at size](../runs/followers-at-size.md). The manual then stated it as a limit.

**How it showed.** A follower stood still for up to 20 s a GB, and refused reads. Its lag was 6.3 s at p99, against an aim of 2.

**Cause.** A node offered only files that it held whole. So the source's standby, the follower's leader and the follower's standby copied one after another, and the source logged the merge after the first of the three.

**Fix.** Every node passes on the chunks of a large file as it writes them, so the copies overlap. [The design](../fetching-ahead.md) has the runs, and what remains.

**Tests.** `CatchUpTest.aFileReachesAFollowersStandbyWhileTheSourceIsStillCopyingIt`, which catches a weakening, and `wrongBytesThatWerePassedOnAreFoundByEveryChecksum`.

**Cost.** A merge that is given up may already have crossed in part. A wrong chunk is found only at the end of the file, by then on every node below.

# A position in the feed got 410 after a split and a join

**Found by** a model that tested the follower clusters of 0.6.0.

**How it showed.** A cluster moved from one partition to two, and back to one. A position from before the first move worked with two, and then got `snapshot_expired`, though only two batches were ever written.

**Cause.** In a split the primary's group copies each commit without its run of ids, so it knows no changes up to the last copied seq. It holds no listings, so nothing read that. But a join to one partition took the least that any stream knew, and that group's image is the first stream.

**Fix.** A join takes the history of changes only from the streams that hold listings (`CopyReplay.join`). That also mends a join from a cluster that 0.6.0 has split.

**Test.** `SplitTest.aJoinKnowsTheChangesFromBeforeASplit`, which fails without it.

**Cost.** None.

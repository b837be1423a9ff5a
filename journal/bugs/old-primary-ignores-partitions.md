# A primary on old disks did not ask the partitions

**Found by** a tester, a model that had not written the code, on the real programs of 0.4.0. Another found it as `old-disk-stops-partitions`.

**How it showed.** The primary's group returned with disk images that were one batch old. `fresh` reads disagreed, a seq was acknowledged twice, and the cluster stopped.

**Cause.** A takeover heard only its own group. The new primary's empty round then made up the number of the lost one, and it vouched beside builders that were ahead.

**Fix.** A candidate whose evidence is only restarted nodes asks the partitions before it opens its epoch. While they object or are silent it keeps its claim and fences its group anew, so a node that returns with the rounds is adopted. A primary that later meets a builder with a round that it lacks neither vouches nor logs a round. If no disk has the rounds, [a new cluster with partitions](../new-partitioned-cluster.md) takes them from the partitions.

**Tests.** `OldPrimaryTest`, with four weakenings, and `OldPrimaryDisks` in the random runs.

**Cost.** After a restart of the whole primary's group there is no primary until enough of every partition is back. That takeover reads each partition's record, and takes at least 100 ms longer. Others do not wait.

**What failed.** Giving up the claim at each objection would have used up the 1,000 epochs after which one counts as a leap, within an hour or so.

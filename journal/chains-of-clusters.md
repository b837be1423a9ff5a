# Random chains of clusters in the simulator

**The problem.** No seed had a third cluster, a salvage, or a promotion after a new cluster, and the worst bugs of 0.6.0 lay just there.

**What was built.** `bin/tessera-sim chains` draws three to six steps, under writes and restarts of single nodes. A step adds followers of one or two partitions, and then does one of these:

- It promotes one as planned, and tries to force the other, with and without giving the heir up.
- It loses the owner, and forces one follower, or two that are cut off from each other.
- It founds a new cluster on the owner's disks.
- It takes a follower's coordinators and checkpoints, and gives up all that a recovery asks for.

After each, one cluster must take the writes. It must have just the batches whose tokens it honours, and those must be all up to each earlier history's last shared seq. No key may be settled as never applied that any cluster has acknowledged.
A part's name must stand for the same bytes in every owner, for as long as the layout stays.

**What it found.** Its first 12 seeds found [a wrong `never_applied`](bugs/time-vouched-for-runs-ahead.md). They also tripped the check of owners on a new cluster, which has its parent's timeline until its first record. That check now rests while one is founded.
200 seeds then passed, with 410 planned promotions, 339 forced ones, 86 changes of layout, 94 new clusters and 97 salvages. A seed takes about 8 s of a core.

With 0.6.0's ranges of names put back, 2 of 24 seeds fail. One ends a leader on [two segments of one name](bugs/part-names-used-again.md), and in the other two runs of keys share one.

**What it lacks.**

- Backups, pruning and restores. A restore writes real directories, and the order of backups is in `cli`, on which the simulator does not depend. So it cannot find [that bug](bugs/backups-out-of-order.md). A new cluster resets the timeline as a restore does, which is how it meets the names.
- Storms. Its only faults besides the steps are restarts.
- New clusters and salvages with partitions.

CI plays two seeds, to keep it running. Play a few hundred after a change to promotions.

# A partition that had a takeover during `--new-cluster` was left behind

**Found by** seed 2660 of `partitions`. It first failed for the checker's own fault, which saw no change to a replaced cluster's rosters.

**Cause.** The founding's poll waited 3 s for a silent node. Meanwhile a partition restarted and opened another epoch. Its logs were then past the end that the new cluster admits, so none of its nodes moved.

**Fix.** The founding reads the partitions' records again after the poll, and is refused if an epoch has changed.

**Wrong guess.** That a candidate which the poll had seen was not allowed for. Allowing for it changed nothing, since the poll had seen the earlier leader.

## The rest of the kind

A takeover after that read did the same, as in seed 157 of a later commit. The scenarios also showed a loss: the deposed builder was admitted, and went on without a write that its successor had saved.

| the partition's claim comes | now |
| --- | --- |
| During the poll | The founding is refused. |
| After that, and before the founding lands | Its named nodes are admitted. The new cluster's first candidate reads the old record. If that has changed, it waits for a member of each commit set there, and for any candidate. |
| The same, and in doubt, so that its epoch leaps | The new cluster's epoch is past one such leap. |
| After the founding | A partition's candidate reads the primary's record before it opens its epoch, and moves if that is another cluster's. |

One transaction over all the records was considered. It would not stop a candidate that claimed before it and lists its group afterwards.

**Tests.** `FoundingRaceTest` has each row. All but the first failed before these rules.

**Cost.** One more read of the coordinators in each builder's takeover. A partitioned cluster's founding adds 10^10 to the epoch, as a forced recovery does.

**Left.** A node whose epoch leaps twice while the founding's one write is on its way is not admitted. It keeps its data.

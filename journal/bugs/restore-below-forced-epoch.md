# A restore began below the abandoned cluster, whose node then overwrote it

**Fixed, but for a clock that is slow by most of the time since the last restore.**

**Found by** a second tester of the operator's tools, a model. A restored cluster had a forced recovery, and the backup was restored again on a machine whose clock was five minutes behind. Seq went back, an
old token got `too_stale`, and one old node took over the new cluster.

**Cause.** In a restored cluster a forced recovery takes its epoch from the clock, and nothing beside the backups records it.

**Fix.** A forced recovery needs only to pass the seqs that were issued, and going all the way to the time allowed for a million batches a second. It goes an eighth of the way, and at least 10 s of it. That allows for
125,000 batches in every second since the restore, and leaves the other seven eighths as a margin for the next restore's clock. A clock that is behind the last restore was already seen to be.

The old node is [refused](restored-nodes-depose-original.md), so nothing is lost. A read whose token is far ahead asks the primary for its newest token, and gets `write_lost` if it is
ahead of that too, since the newest follows all that this history has issued.

**Tests.** `JumpTest.aRestoreUnderASlowClockPassesTheForcedRecoveriesOfTheLastOne`, which failed before, and `StrangersTest.aTokenOfAHistoryWithALaterEpochIsReportedAsLost`.

**Cost.** A restored cluster that averaged over 125,000 batches a second until its forced recovery could repeat a seq. None has come near that rate.

**Left.** A clock that shows a time just after the last restore may be right, or slow by any amount, and nothing beside the backups tells which. A recovery after a lost record must take the whole time, since it knows of no
earlier epoch. Seq can then go back, and an `at` of the abandoned cluster gets `too_stale`. Starting every restore a block of epochs above the last was
reasoned through: it puts each later cluster ahead of the clock, so a restore from a copy of the directory without the notes would land below them all, even with a right clock.

## A recovery under a slow clock

**Open.** A further model tester of the operator's tools ran `recover` on a node whose clock was two minutes behind the restore. Such a clock says nothing of the cluster's age, so the epoch rose by 10^10, which is 115 days.
A restore with a right clock then began below it. An `at` of the abandoned cluster got `too_stale`, though its token got `write_lost`.

The tester proposed a step of minutes if the clock is under a day behind. That was not built. A cluster whose epoch began months ahead, after a restore under a slow clock, comes within that day with a right clock and
months of seqs issued. The small step would then repeat seqs that the recovery gave up, which is worse.

## No rule can do better

A restore sees its clock and the directory, and picks a first seq from them. Take a time t, and a short step d. Restore 1 is at t, and leaves its note.

| run | what happens |
| --- | --- |
| A | Cluster 1 runs for long, has a forced recovery, and reaches seq t + J. Restore 2 is made beside the note, under a slow clock that shows t + d. |
| B | Restore 2 is made beside the note at the true t + d. Restore 3 is made at t + 2d, from a copy of the directory that has no notes. All clocks are right. |
| C | Restore 3 is the only one. |

Restore 2 sees the same in A and B, so in both it must start J above restore 1. Restore 3 sees the same in B and C, so a restore that finds no note must start J higher for every 2d on the clock. J is all that a cluster
may ever issue, 10^13 with one forced recovery, and seqs end at 2^53. That leaves 900 steps, so d would be months, and two restores within those would have no order. The choice is between A, which needs a clock that is wrong by most of the cluster's life, and B, which needs no fault at all.
We keep B.

Refusing does not help: restore 2 would have to refuse in B as well, which is every second restore. Taking the time from the coordinators too was considered. It would pass the script, where only the command has the slow clock, but
`cluster up` has one machine, and one fast clock among four would then push a restore ahead.

## Mended

`restore-below-forced-epoch` needed two histories under one id. A restore now takes [an id of its own](../new-cluster-ids.md), and reads no clock.
Both scripts required the later seq to be the higher, which no longer means anything. `NewClusterIT` keeps their clocks and steps, and requires that the abandoned token, as `token` or as `at`,
gets `write_lost`, that its bare seq is refused, and that the abandoned node stays out.

# A restore began below the abandoned cluster, whose node then overwrote it

**Fixed, but for a clock that is slow by most of the time since the last restore.**

**Found by** a second tester of the operator's tools, a model. A restored cluster had a forced recovery, and the backup was restored again on a machine whose clock was five minutes behind. Seq went back, an
old token got `too_stale`, and one old node took over the new cluster.

**Cause.** In a restored cluster a forced recovery takes its epoch from the clock, and nothing beside the backups records it.

**Fix.** A forced recovery needs only to pass the seqs that were issued, and going all the way to the time allowed for a million batches a second. It goes an eighth of the way, and at least 10 s of it. That allows for
125,000 batches in every second since the restore, and leaves the other seven eighths as a margin for the next restore's clock. A clock that is behind the last restore was already seen to be.

The old node is [refused](bug-restored-nodes-depose-original.md), so nothing is lost. A read whose token is far ahead asks the primary for its newest token, and gets `write_lost` if it is
ahead of that too, since the newest follows all that this history has issued.

**Tests.** `JumpTest.aRestoreUnderASlowClockPassesTheForcedRecoveriesOfTheLastOne`, which failed before, and `StrangersTest.aTokenOfAHistoryWithALaterEpochIsReportedAsLost`.

**Cost.** A restored cluster that averaged over 125,000 batches a second until its forced recovery could repeat a seq. None has come near that rate.

**Left.** A clock that shows a time just after the last restore may be right, or slow by any amount, and nothing beside the backups tells which. A recovery after a lost record must take the whole time, since it knows of no
earlier epoch. Seq can then go back, and an `at` of the abandoned cluster gets `too_stale`. Starting every restore a block of epochs above the last was
reasoned through: it puts each later cluster ahead of the clock, so a restore from a copy of the directory without the notes would land below them all, even with a right clock.

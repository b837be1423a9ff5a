# A restore began below the abandoned cluster, whose node then overwrote it

**Only partly fixed:** nothing is lost, but seq can still go back.

**Found by** a second tester of the operator's tools, a model. A restored cluster had a forced recovery, and the backup was restored again on a machine whose clock was five minutes behind. Seq went back, an
old token got `too_stale`, and one old node took over the new cluster.

**Cause.** In a restored cluster a forced recovery takes its epoch from the clock, and nothing beside the backups records it.

**Fix, in part.** The old node is [refused](bug-restored-nodes-depose-original.md), so nothing is lost. A read whose token is far ahead asks the primary for its newest token, and gets `write_lost` if it is
ahead of that too, since the newest follows all that this history has issued.

**Test.** `StrangersTest.aTokenOfAHistoryWithALaterEpochIsReportedAsLost`.

**Left.** Seq can still go back, and an `at` of the abandoned cluster then gets `too_stale`. The restore cannot know that its clock is behind. Starting every restore a block of epochs above the last was
reasoned through: it puts each later cluster ahead of the clock, so a restore from a copy of the directory without the notes would land below them all, even with a right clock.

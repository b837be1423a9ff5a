# After a failed `recover`, a damaged node's better log was lost

**Found by** the recovery tester, a model, as a miss of [the fix for a lost segment](lost-segment-drops-catalogue.md).

**How it showed.** `recover` failed at a stale node. The old primary came back with one flipped bit, and emptied itself with no command given. 4,000 of 20,000 listings were left, where 16,000 could have been.
Once that was mended, a second `recover` still preferred the stale node.

**Cause.** A failed recovery leaves its claim in the record and its opening record in one log. The damaged node took the two for a recovery under way. And that record, which holds no write, outranked
every real log in the roll call, though the fence that followed would have dropped it.

**Fix.** A node also reports where its log ends without such records (`SoundEnd`), even while it is wrecked. `recover` and its `Probation` rank by that when the record says that the epoch was never listed.
When the record is lost they always do, and the fence drops the records too; before, a failed recovery followed by a lost ensemble cost the writes.

A damaged node makes way only while the recovering node invites it, and then [keeps its log to go back to](failed-give-up-still-loses.md).

**What failed.** The first fix had the node make way only for a recovery that began after a peer had heard of its damage. It kept that in memory, so a damaged second node that restarted during
the recovery never made way, and the command hung.

Dropping every idle opening at every forced fence was rejected on paper. If that epoch was listed, and the later recovery fails, the node is a witness that lacks a committed jump of seq.

**Tests.** `SalvageTest.aDamagedNodeThatReturnsAfterAFailedRecoveryKeepsItsLog` and `aDamagedSecondNodeMakesWayThoughItRestartsDuringTheRecovery`, and
`ForcedRecoveryTest.aFailedRecoveryOutranksNoLogOnceTheRecordIsLost`. All failed before.

**Cost.** One more member in `Opinion`. A node of an earlier release that holds a failed recovery's record must be upgraded or stopped before the next.

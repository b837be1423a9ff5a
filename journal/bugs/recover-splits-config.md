# A recovery left the groups with two configurations

**Found by** two testers, models that had not written the code, on the real programs of 0.4.0. One called it `recover-splits-configuration`.

**How it showed.** As [a dropped round](recover-keeps-dropped-round.md) did, with a change of limits in that round. Nothing stopped. At one snapshot the primary and the partitions gave different limits.

**Cause.** The dropped round and its successor's had the same number, and neither took a seq.

**Fix.** Rounds are compared by their primary's epoch too. That recovery also needed a lost record, and is refused for that.

**Tests.** `OldPrimaryTest.aRoundThatTakesNoSeqIsToldFromAnotherOfItsNumber`, with a weakening.

**Cost.** None of its own.

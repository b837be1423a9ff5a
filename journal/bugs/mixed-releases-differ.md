# Two releases gave two answers at one snapshot

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** During an upgrade from 0.3.0, `toybox` had 1 hit on one node and 20 on another.

**Cause.** Each node matched by its own release. Formats were gated, but meaning was not.

**Fix.** A snapshot is matched as 0.4.0 does it until the formats rise, and that rise now takes a seq. Writes are read against the schema of their own turn, so they change at the same seq. See [guesses](../guesses.md). 0.3.0 and 0.4.0 are released, and still differ from each other.

**Test.** `MixedAnswersIT` runs beside the real 0.4.0. `UpgradedMatchingTest` and `RoundRunnerTest.eachQueuedBatchIsMatchedByTheFormatsOfItsOwnSeq` queue writes across the rise, with one partition and with two.

**Cost.** The old bugs of matching last until a minute after the last node is upgraded, or an earlier release's backup is restored. No answer names the seq of the rise, so the checker of histories takes it to be the one seq that nothing else has.

**What failed.** A restore into partitions used to raise the formats at once. That would now take a seq outside any round, so it leaves the last step to the primary.

# The Java client's `repeat()` called a write unapplied after a recovery

**Found by** the model that tested [the fix of `settle`](bug-lost-writes-settle-never-applied.md). A write was applied, its answer was lost, and a recovery gave up its key. The client's next write settled the key, and `repeat()` then threw `RefusedException`, though the listing was in the index.

**Cause.** Only the answer of `settle` said that keys had been lost. The client took any remembered refusal of a write for the fate of every try.

**Fix.** Every remembered refusal has `keys_kept_ms` after a recovery. If an earlier try was in doubt and is older than that, the outcome stays unknown.
The first form passed its test of the client and not the script: a second place in the store built the same refusal, without the time. There is now one.

**Tests.** `UnsettledWritesTest.aRepeatIsRefusedOnlyIfKeysAreKeptSinceItsFirstTry`, and `RecoveryTest.norIsItWhenItsBatchIsRepeatedAfterItWasSettled`.

**Cost.** One more member in such answers. A node of 0.4.0 does not give it.

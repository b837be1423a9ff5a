# The Java client's `repeat()` called a write unapplied after a recovery

**Found by** the model that tested [the fix of `settle`](lost-writes-settle-never-applied.md). A write was applied, its answer was lost, and a recovery gave up its key. The client's next write settled the key, and `repeat()` then threw `RefusedException`, though the listing was in the index.

**Cause.** Only the answer of `settle` said that keys had been lost. The client took any remembered refusal of a write for the fate of every try.

**Fix.** If an earlier try was in doubt, the client takes a refusal as final only once a settle has said that keys are kept since the first try. Otherwise the outcome stays unknown.

**What failed.** The first fix put `keys_kept_ms` into every remembered refusal. The core tester's record then had 51 repeats whose answer was not the first answer, by that member. It was undone.

A reviewer then showed, on a fake cluster, that a settle which found the write applied was ignored. The write is now returned. A tester then found that on 0.3.0, which cannot settle, the outcome stayed unknown for good. There the refusal stands, as it did.

**Test.** `UnsettledWritesTest.aRepeatIsRefusedOnlyIfKeysAreKeptSinceItsFirstTry`.

**Cost.** One more request when a write is refused after a try in doubt, unless the client has settled it.

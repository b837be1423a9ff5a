# A cursor was refused after a re-index that did not touch its query

**Found by** the clients tester, a model, from a lead of the answers tester.

**How it showed.** After the re-index from analysis 1, a `newest` cursor of a sort by price, with no words, got 400.

**Cause.** The fingerprint counts the types of the sort's fields only from analysis 2 on, so that 0.1.0 takes the same cursors.

**Fix.** The [meaning](foreign-cursor-taken.md) in a cursor always counts those types, and the analysis only if there are words. A cursor whose meaning agrees is not held to the old fingerprint too.

**Tests.** `CursorsTest.aSortWithNoWordsOutlivesTheFirstAnalysis` got 400 before. The tester's script holds.

**Cost.** None.

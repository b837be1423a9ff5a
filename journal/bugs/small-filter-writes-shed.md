# Small writes by a slow filter were shed as large ones

**Found by** the model that tested the fix of [`filter-writes-not-shed`](filter-writes-not-shed.md), which caused it. Of 40 batches that each tagged five listings, 22 got 429.

**Cause.** The primary took any deferred batch that sets a keyword for one that must be indexed ahead.

**Fix.** It no longer guesses. One partition counts as it did in 0.4.0, and a builder's vote says whether the batch has much to index.

**Test.** `SheddingTest.thoseThatOnlyHaveSlowFiltersAreNotAmongThem` fails without it, with one partition and two. The script holds.

**Cost.** One more member in a vote. A batch that is both slow to select and large is not known to be large until it is drafted.

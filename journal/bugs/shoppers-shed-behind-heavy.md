# A shopper was shed behind heavy searches

**Found by** the model that compared the checks of two releases.

**How it showed.** `SearchSchedulingTest.aFullPoolShedsHeavySearchesAndNoShoppers` had been given a slice so long that its shopper never left the event loop. With the slice of zero that it had
at `3657139`, the shopper got 429.

**Cause.** When long searches were divided into levels by how long they had run, heavy searches and shoppers that had outlasted their slice came to share the first level's queue.

**Fix.** Each kind has its own levels, threads and queues.

**Tests.** That test has its first form again, and failed with 429 before the fix.

**Cost.** Up to twice as many threads and queued searches. They take the same turns on the cores, and the same [memory](one-search-fills-heap.md). Not measured.

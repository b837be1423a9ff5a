# With partitions, a flood of patches was never shed

**Found by** a model that tested 0.4.0. Eighty clients patched a keyword of long listings. None was refused, and they and other writes got 504.

**Cause.** The guard multiplies a batch's rewrites by the size of a listing. A primary of several partitions reads only ids and holds no listings, so both were 0.

**Fix.** The guard stays where it was, and now has its inputs. The splitter reads the names in each patch, and builders report their mean listing.
A copy of the guard in each builder lost: a builder sees one round, and the backlog is on the primary.

**Test.** `SheddingTest.shortPatchesOfLongListingsAreShedAndSmallWritesAreNot` now runs with two partitions too, and fails there without the fix. In the script 725 of 813 batches got 429, and none 504.

**Cost.** The primary of several partitions parses each patch, which was not timed. A builder of 0.4.0 reports no size.

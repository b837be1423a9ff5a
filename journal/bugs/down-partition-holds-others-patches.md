# Patches for a lost partition held up those for the others

**Found by** the model that tested the fix of [`patches-hold-small-writes`](patches-hold-small-writes.md), which caused it.

**Cause.** Batches that waited for a builder counted as being indexed, and filled `RewriteQueue` for 4 s.

**Fix.** The writer says when it holds a batch, which then leaves that count.

**Test.** `SheddingTest.patchesThatWaitForALostPartitionHoldUpNoOthers`, which fails without it. The script holds.

**Cost.** A builder that returns gets all that were held at once.

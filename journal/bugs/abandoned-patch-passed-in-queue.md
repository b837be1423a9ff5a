# An abandoned batch of patches could undo a put that had passed it

**Found by** the model that tested the fix of [`patches-hold-small-writes`](patches-hold-small-writes.md), which caused it, in 26 tries of 91.

**Cause.** A request that is under 250 ms old is started without asking for its client. That is within the promise, but the new queue made passing within that time usual.

**Fix.** The client of a batch that has waited there is always asked for.

**Test.** `SheddingTest.oneThatWasPassedAndGivenUpIsNotApplied`, which fails without it. The script holds. **Cost.** A round trip for each such batch.

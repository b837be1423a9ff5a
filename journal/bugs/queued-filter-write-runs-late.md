# A write by filter committed long after its client had left

**Found by** the tester of the fixes to searches and writes, a model, as a miss of [the fix for late requests](late-request-applied.md).

**How it showed.** A `patch_where` queued behind other sellers' builds. Its client gave up, and patched one of the listings. Seconds later the abandoned batch overwrote that patch, with no fault at all.

**Cause.** I had taken "started" to mean "ordered". That holds for the writer's plain queue, but every other write overtakes a batch with a filter while it waits or is built.

**Fix.** `BulkWriter` has the client confirmed before each flush of such a batch, and then runs it next. Only the queue of filters waits for the answer.
A later try under the same key answers for an earlier one. Without that, a batch that takes longer than a proxy's timeout would be built, dropped and built again for ever.

**Test.** `LateBulkTest`, whose first case fails without the question. The script holds.

**Cost.** A round trip for each flush of a batch with a filter that has waited 250 ms. A client that leaves, or waits past the five minutes for which a node does, must repeat its batch for it to commit.

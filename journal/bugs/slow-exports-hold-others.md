# Slow exports held up all others on a partition

**Found** by a model that tested 0.4.0. Ten listings took 22 and 34 s beside 12 exports that scanned without a match.

**Cause.** A share keeps its thread until it has an entry, and there were eight threads.

**Fix.** In `SharePool`, a job that has found nothing for 200 ms keeps its thread, and the pool gains another. Up to 64 do so, as many as one index runs. A further one gets `overloaded`, which its gatherer repeats for 10 s.

**Rejected on paper.** An empty reply needs a place to go on from, and a scan has none between two matches. A thread for every ask would let hundreds hold large listings at once.

**Test.** `GatheredLimitsTest.anExportDoesNotWaitForScansThatFindNothing`.

**Cost.** Up to 64 more threads. Past those, slow exports fail where they used to queue.

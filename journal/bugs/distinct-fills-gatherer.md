# Five searches with `distinct` ended their gatherer

**Found** by a model that tested 0.4.0. With 1,000 short tags in each of 9,000 listings, a node of 512 MiB ended with `OutOfMemoryError`.

**Cause.** A partition sent every value of up to 8,192 hits. The gatherer made an object of each, ten times the bytes that it had counted, and checked its memory only between replies. It did so on every event loop at once.

**Fix.**

- A reply takes no further hit past 1 MiB, and `distinct` then reads in rounds of that many hits. The messages are those of 0.4.0.
- A hit's values stay in the reply, which is counted, until the page comes to that hit.
- Decoding any list checks memory and time after 1,024 elements. That covers facets' counts too.
- A read whose replies pass 512 KiB goes on among the long searches, whose threads are few.
- A listing with many values counts for more towards excluding those that are shown. One index now also checks its time slice while it reads values, which it did not.

**Rejected on paper.** Counting alone would have refused searches that one index answers.

**Tests.** `PartitionedReadsTest.hitsWithManyDistinctValuesComeInSeveralRounds` and `GatheredLimitsTest.aLargeAnswerIsNoLoanAndIsMergedOffTheLoop`.

**Cost.** More rounds for such searches, and a change of thread for large replies. The values of a window of relevance, of candidates and of pinned listings are still held at once. They are counted, and get `overloaded` if they do not fit.

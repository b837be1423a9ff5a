# With partitions, writes by filter queued past their limit

**Found by** a model that read 0.4.0's code. Of 400 large `patch_where` none was refused, and 179 still waited after 100 s.

**Cause.** The limit of 16 stood in `BulkFlusher`, which a primary of several partitions does not use.

**Fix.** It has moved to `BulkScheduler`, which both paths share. A builder's vote says whether it deferred a batch to index it.

**Test.** `SheddingTest.sixteenWritesByFilterWaitToBeIndexedAhead`, which fails with two partitions without it. The script holds.

**What failed.** At first the primary guessed that, and [refused small batches](small-filter-writes-shed.md).

**Left.** Each batch needs a round to show that it is large. On a crowded machine only 86 of the 400 had been refused after 20 s, and one applied. Refusing them unseen would refuse small ones too.

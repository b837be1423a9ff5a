# Rejected lines filled a partitioned primary's heap

**Found** by a model that tested 0.4.0. 400 queued batches of 40 kB, each with a filter and 9,999 invalid lines, left the heap 95% full and caused three takeovers.

**Cause.** `Batch.split` set the batch's account to the size of its shares, which gave back what had been charged for its rejected lines.

**Fix.** It charges their sum.

**Test.** `BatchHeapTest`, with one partition and with two. **Cost.** Such batches get `overloaded` as early as with one partition.

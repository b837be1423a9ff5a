# A `patch_where` that could not fit filled the primary's disk first

**Found by** the model tester of the core.

**How it showed.** One `patch_where` set a description of 10 kB on 30,000 short listings, with 187 MiB free. It was refused only once the disk had no free byte. Meanwhile other sellers' puts were refused, and a cursor in use expired for good.

**Cause.** Indexing ahead reserved three times the listings' old size, and counted what the batch sets just once.

**Fix.** That counts once for each listing that its filter selects.

**Test.** `BulkDraftTest.whatABatchSetsCountsForEachListingBeforeAnythingIsWritten` got `the primary's disk is full` before. In the tester's script the batch is now refused at once, and every other request gets 200.

**Cost.** The estimate does not credit the value that is replaced, nor compression, so a batch that would just have fitted may be refused. A build that passes its reservation all the same is [stopped](reindex-fills-disk.md).

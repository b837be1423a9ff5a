# A malformed model ended a node

**Found by** two models, working as a tester and as a reviewer of 0.6.0.

**How it showed.** 30 MB of `Tree=` lines ended a node of 1 GiB with `OutOfMemoryError`.

**Cause.** The reader made a map for each section before it checked a limit. XGBoost's reader was alike: it kept `objective` as a tree of JSON, whatever that held. Any number of files could be read at once.

**Fix.** Both readers stream the file, skip what is harmless without decoding it, and stop at the limits on trees, nodes and a line's length. A node reads one file at a time.

Jackson's own limit on tokens was considered. Three million would still let empty objects take 60 MB, by our estimate, and it names no member.

**Test.** `ModelFilesTest.aMalformedFileTakesLittleMemory` gives eight files of 32 MiB, and counts the thread's allocations: each must be refused with less than its own size.

**Cost.** Uploads wait for each other. An XGBoost file with over twice the limit of nodes is refused even if early stopping would cut it to fit.

# Late lines end otherwise than in the order of their versions

**Found by** a model that read 0.6.0's journal and reproduced them: `forget-revives-kept-out-put`, `late-put-stays-after-newer-patch`, and the orders `replaced` and `by-filter` of `late-patch-after-filtered-delete`.

The first two put a deleted listing on sale. The others kept out one that a patch had saved.

**Cause.** A row knew only a field's newest patch, a held put did not know which filters held it, and `patch_where` saw only the index.

**Fix.** A bounded history. [order-of-versions.md](../order-of-versions.md) has the design, the exceptions and the cost.

**Tests.** `OrderOfVersionsTest`, `KeptOutPutsTest`, `LatePatchesTest` and `BulkDraftTest`. One case of `DeletedFiltersTest` had been changed in 0.6.0 to fit the bug, and is changed back.

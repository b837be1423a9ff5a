# A product's late message put a removed size back on sale

**Found by** a model that tried Tessera as a marketplace would. It sent versions 1, 3 and 2 of a product, each as puts and a `delete_where`. Only version 2 had XL, and XL stayed.

**Cause.** A versioned `delete_where` remembered only the ids that it found.

**Fix.** It [remembers its filter](../remembered-filters.md) too, if that names exact values, and an older put that the filter selects is stale. The same requests are now safe.

**Test.** `DeletedFiltersTest.theNewestMessageOfAProductWinsInAnyOrder`, which failed before.

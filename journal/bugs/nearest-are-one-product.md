# The nearest listings were all one product

**Found by** a model, working as a tester of 0.6.0.

**How it showed.** With `similar` and `distinct`, a shirt in 120 variants was the only hit among 41 products.

**Cause.** `limit` counted listings, and so did the entries that are compared exactly.

**Fix.** Both steps also keep the best of each of as many groups (`BestGroups`). Keeping only those would have left each product one variant, and so emptied `members` and the facets of sizes. [Reading on](../reading-on.md) has the design and the cost.

**What is left.** `effort` still counts entries. If the nearest 6,000 listings are of fewer groups than a page needs, the search must raise it.

**Test.** `VectorFieldTest.underDistinctTheNearestAreOfSoManyGroups`. `SimilarSearchesTest` now draws `distinct`, rules, slots and `spread` with vectors.

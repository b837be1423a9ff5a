# With `similar`, a sidebar listed only the ticked value

**Found by** a model, working as a tester of 0.6.0.

**Cause.** A facet with `ignore_own_filter` kept the nearest listings that were chosen under the whole filter. The oracle did the same.

**Fix.** Each such facet gets its own nearest, under its own filter.

**Test.** `VectorFieldTest.aFacetThatIgnoresItsFilterHasItsOwnNearest`.

**Cost.** One more scan for each ticked field that has such a facet. With partitions the scans take their rounds in turn.

# A remembered filter stops working when its integer becomes a decimal

**Found by** the simulator, in one of 1,000 seeds. The oracle was right.

A `delete_where` of `{"seller": "a", "stock": 11}` at version 1 was remembered. A re-index then made `stock` a decimal. A put at version 0 with those values was applied, though the delete would have selected it.

**Cause.** Filters are looked up by a put's exact values, and a decimal or a number gave none, since no filter of those is remembered.

**Fix.** They now give their value if it is whole. That costs a look-up only where an older filter names the field.

**What stays.** An export leaves out a filter that the present schema would not remember, so an import does not carry this one over.

**Test.** `DeletedFiltersTest.aFilterOfAnIntegerOutlastsItsChangeToAnotherNumber`, which failed before for both types.

# One stored number made every Java search that met it throw

**Found by** the second clients tester, a model. A listing with `"ref": 1234e56789012345`, outside the schema, made `search`, `getAll` and the CSV export throw `NumberFormatException`.

**Cause.** The client made a `BigDecimal` of every number, and that exponent does not fit one.

**Fix.** Such a number stays a raw value with its digits (`Trees`). The slower reading is used only for an answer that has one. Tables are written from raw numbers, and a cell that holds one is no longer fatal to an import.

**Tests.** `OddValuesTest.aNumberThatJavaCannotHoldKeepsItsDigits`, and `AmbiguitiesTest.aVastExponentInAListSpoilsOnlyItsRow`.

**Cost.** None for other answers. `Listing.number` of that very member still throws.

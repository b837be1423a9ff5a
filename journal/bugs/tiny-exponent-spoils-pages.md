# A `number` field took an exponent that no exact reader takes

**Found by** a tester of the fixes, a model.

**How it showed.** `1e-99999999999` is 0 as a double, so it was stored. `tessera search` and the CSV export then failed on every page that had the listing.

**Cause and fix.** The check of exponents covered only members outside the schema. It covers every number of a write. A re-index does not apply it, so a stored value keeps fitting its field.

**Test.** A row of `OperationsTest.invalidLineIsNamed`. **Cost.** A number of 12 characters or more is parsed once more. Not measured.

# An import refused an export whose currencies were objects or lists

**Found by** a model working as a tester.

**How it showed.** Listings without versions had a member outside the schema, such as `"currency": {"code": "EUR"}`, which varied. Their untouched JSON export was refused for mixing currencies.

**Cause.** An export marks a row that an import would doubt. It looked only at scalar values, while the import compares the text of any.

**Fix.** The export compares the same text.

**Test.** `ExportsTest.severalCurrenciesImportWhateverTheirShape`.

**Cost.** The export parses each object or list outside the schema once more.

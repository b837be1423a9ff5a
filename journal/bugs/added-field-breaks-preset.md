# An added field broke a stored preset

**Found by** a model that tested the operator's tools of 0.6.0.

**How it showed.** A preset had `"in": ["title", "brand"]`, which were all the headline fields. `schema add` of another headline field succeeded, and every search through the preset then got 400.

**Cause.** Three changes set a next schema, and only the re-index checked the stored searches.

**Fix.** All three go through one function that checks them. It refuses only for an entry that is valid under the schema in force. Otherwise a preset that 0.6.0 has broken would stop every codebook, which no operator asks for or watches.

**What remains.** A rule may still name a field that a browser's key lacks.

**Test.** `ConfigChangeTest.noChangeOfTheSchemaBreaksAPresetAndOneThatIsBrokenStopsNone`.

**Cost.** Adding a field or a codebook parses every preset and rule once, off the loop.

# The recipe for misfits undid other clients' writes

**Found by** reading the manual, and shown by the clients tester, a model: `export --fields grams | import - --patch` undid 54 of 135 acknowledged patches, none of a misfit.
`schema add` and `reindex` printed that recipe.

**Cause.** It wrote back every value that it had read, unconditionally.

**Fix.** The recipe is `export --misfits grams | import - --patch`. It exports only the misfits, each with its value again as `tessera:was`, and the import makes that a precondition: `"if": {"$stored": {"grams": "300"}}`.
The proposal was to require that the field still has no indexed value. That also holds after a seller has removed the field or replaced the listing, and would bring the old value back. So `if` gained a test of stored values.

**Tests.** `FilesIT.convertingMisfitsAndPatchingAttributesUndoNoOtherWrite` patches one listing and strips another between the export and the import. `ErasuresTest.theValueThatAnExportSawIsAPrecondition`.

**Cost.** One more member of `if`, and no change of format: the log holds only the outcome. A listing that has changed is listed as rejected, so the exit status is 1. Speed was not measured.

# `import` erased fields that the file never named

**Found by** the clients tester, a model. `import --patch` of `id,specs.colour` left only the colour in `specs`, and the default guard let the same file through.
`"price": ""` in JSON removed the price, with `--patch` and past the guard. All with exit 0.

**Cause.** The guard and the write each had their own idea of what a row holds. Attribute columns were gathered into one object, which a patch replaces whole, and the guard compared only
top-level names. A blank string counted as present in the guard, and became a null afterwards.

**Fix.** Every reading starts from one `Draft` of the row, in which blank numbers are gone and attributes are gathered, in JSON and XML too. The guard compares attributes' names.
For a patch of some attributes, `AttributePatches` reads the stored object, changes it, and writes it under `"if": {"$stored": ...}`, so that another client's write in between is never undone:
the row is rejected. Rows that repeat an id build on each other.

Refusing attribute columns under `--patch` would have been safe, but they are ordinary input. A filter cannot serve as the precondition, since it cannot say "no other attribute".
`""` stays a value in text and keywords, as it is in the API.

**Tests.** `ErasuresTest`, which failed in every case before, and `FilesIT.convertingMisfitsAndPatchingAttributesUndoNoOtherWrite`.

**Cost.** Such a patch exports the listings first, and needs a primary of this release; an earlier one rejects its rows. Not measured.

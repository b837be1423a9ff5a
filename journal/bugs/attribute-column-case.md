# A patch of the column Specs.Colour added a second attribute

**Found by** a tester, a model. `import --patch` exited with 0, and the listing had `colour` with its old value beside a new `Colour`.

**Cause.** A column's name is matched loosely against the schema, which has `specs` and knows no attribute. So the second half stayed as typed.

**Options.** Lower-casing every name would break catalogues that store `Colour`. Rejecting the row is safe, but files.md says that case does not count.
Comparing with the listing alone mends the report, but a listing that lacks the attribute would still get `Colour`, and the facet would split in two.

**Fix.** `AttributeSpellings` takes the listing's own spelling, which the import reads anyway. If the listing has none, it takes the commonest of the catalogue's first 1,000 names,
from one facet for each field. A name that `--map` gives is exact. The row is rejected if the listing has two spellings, if two columns come to one attribute,
or if the file has a column of its own for the stored spelling.

**Left.** A whole object, and a row that is put, keep their spelling. A put that would lose `colour` that way is already refused for erasing it.

**Test.** `ErasuresTest`, of whose new cases six failed before.

# A row was taken for another table's header

**Found by** the model tester of the clients. Under `id,status,shipped_by`, the row `p50,active,seller` refused the whole file, since `active` and `seller` are fields. `7a438ea` imported it.

**Cause.** [The guard against joined tables](bug-import-misreads.md) took any row for a header if most of its cells were names of fields.

**Fix.** Such a row is data if its id has a digit and no cell names the id. The tester proposed to ask only that a header name the id, but `sku,brand,title` is a real header, and the rows after it would be misread.

**What is left.** `kettle,active,seller` cannot be told from that header, so the file is refused with its line. It imports as JSON, or with more columns.

**Test.** `AmbiguitiesTest.aRowWhoseIdHasADigitIsNoHeaderThoughItsValuesAreSpeltLikeFields` failed before.

**Cost.** A joined header such as `line1,brand,title`, with no column for the id, is now read as a listing.

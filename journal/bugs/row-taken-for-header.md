# A row was taken for another table's header

**Found by** the model tester of the clients. Under `id,status,shipped_by`, the row `p50,active,seller` refused the whole file, since `active` and `seller` are fields. `7a438ea` imported it.

**Cause.** [The guard against joined tables](import-misreads.md) took any row for a header if most of its cells were names of fields.

**Fix.** Such a row is data if its id differs from the last row's only in its digits, and no cell names the id. The tester proposed to ask only that a header name the id, but `sku,brand,title` is a real header, and the rows after it would be misread.

**What is left.** `kettle,active,seller` cannot be told from that header, nor can a first row or one with a random id, so the file is refused with its line. It imports as JSON, or with more columns.

**A wrong first fix.** At first any digit in the id was enough, and we wrote off a header such as `line1,brand,title` as rare. A model tester of the fixes joined a table that began with `ean13`: its titles and brands were swapped, with exit status 0. That was worse than the refusal.

**Tests.** `AmbiguitiesTest.aRowWhoseIdIsNumberedLikeTheLastIsNoHeaderThoughItsValuesAreSpeltLikeFields` failed before any fix, and `aDigitInItsFirstCellDoesNotHideAHeader` with the first.

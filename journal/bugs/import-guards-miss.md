# The guards of `import` missed ordinary cases

**Found by** reading the manual's caveats, and shown by the clients tester, a model, all with exit 0.

| how it showed | cause | fix |
| --- | --- | --- |
| One row with a description let 100 others erase theirs. | The guard asked whether *any* row has the field. | By default no row may lack a value that its listing has. |
| A repeated id erased a price past the 31st column. | A row's fields were the bits of an `int`. | They are a set of any size. If there is no room to remember one, the repeat is rejected. |
| The same past 5,000,000 ids. | Every id was remembered, up to that many. | The first reading finds the ids that may repeat with a Bloom filter (`Repeats`), and only those are remembered. With too many, the file is refused. |
| A stray quotation mark swallowed a row, if rows end with a separator. | Lines were compared with the header's width alone. | The row's own width counts too. |
| `--unwrap` dropped a price in silence. | | What is dropped is named. It is not taken in, since a wrapper's `title` or `created` is often its own. |

The stricter guard would have refused a shop's export on its second import, whenever a variant's row began a chunk. Whether a row is its id's first is known only after the first reading, so the comparison
is a reading of its own (`LossCheck`).

**Tests.** `ErasuresTest` and `AmbiguitiesTest`. Two older tests expected the words "no row has", and expect the line's. The case of 5,000,000 ids is too slow for CI, and was run once on real processes.

**Cost.** A feed that means to drop a field from some listings needs `--replace`. A default import into a cluster that has listings reads its file three times.

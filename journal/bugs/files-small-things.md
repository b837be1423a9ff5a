# Four small faults of import

Found by a model, the tester of clients and connectors. The tests are in `ErasuresTest` and `AmbiguitiesTest`, and failed before.

| showed | cause | fix |
| --- | --- | --- |
| `--split` of an attribute was ignored. | The column had already moved into its field's object. | `Draft.locate` finds it there. |
| A file whose later row adds a field was refused on its second run. | Only an id's first row was compared with the listing. | A later row that is valid makes up for it. |
| A price in `unit="cents"` imported beside one with no unit. | Only the units that were given were compared. | No unit counts as a unit. |
| `<price currency="USD">£10` was read as 10 USD. | Any sign was taken off. | Only that currency's signs are, by the JDK's data. Another rejects the row. |

Comparing only the last row, as the find proposed, would lose data: if that row is rejected for a value, the first has erased the field. The cost is a second comparing read of a file that is then refused.

**Not mended:** an export with misfits does not import as the same listings. No cluster takes a value that does not fit its field, so the row is converted, or rejected and listed.
The manual now says so. A warning by `export` would have to parse and check every listing, and was not made.

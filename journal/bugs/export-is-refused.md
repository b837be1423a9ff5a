# More exports did not make the round trip

**Found by** the clients tester, a model. The last three rows are leads of later model testers, and a random test.

| how it showed | cause | fix |
| --- | --- | --- |
| `2016-12-31 23:59:60Z` was stored and exported, and then rejected. | `import` had a pattern of its own for RFC 3339. | It asks `Times`, as a node does. |
| A CSV export of 200 listings of 400 kB got 413. | The columns were sampled by one search. | They are sampled by the start of an export. |
| A CSV export from before a `schema add` counted as a foreign table. | It was known by having the schema's columns. | [Its header says what it is](export-does-not-import.md). |
| A price of `19.990000000000000000` came back as `19.99`. | Zeros were taken for a float's error. | Only a number that a node would refuse is mended. |
| A foreign table with the header `id,"Title","Price"` passed for an export, so `Price` was stored outside the schema. | The header alone decided. | The first id must be in quotes too. If it is, and a column may be meant for a field that has none, the file is refused. A real export adds the column `tessera:verbatim`. |
| `Specs.colour` was stored outside the schema, and `['a' 'b']` as one keyword. | Only whole names were matched loosely, and a list that did not parse was text. | The field before the point is matched as any other. Such a list is rejected, as `[12]` is. |

**Tests.** `FilesIT.aTableOfLargeListingsIsExported` and the cases of `ExportsTest` failed before, but for that of the zeros. That bug was the only difference when 2,187 random listings of awkward values
went through all four formats on a real cluster. The tester's script holds.

**Left.** An earlier release's CSV export quotes every name, as PowerShell does, so after a `schema add` nothing shows that it is one. Its rows with no title are then rejected, with the advice to give `--replace`.
A CSV export that has the member `Colour`, from before the field `colour` was added, needs a `--map`.

**Cost.** A table's export takes a place for exports once more, briefly.

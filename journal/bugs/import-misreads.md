# `import` misread ordinary files, with exit 0

**Found by** the clients tester, a model.

| how it showed | cause | fix |
| --- | --- | --- |
| `a2,Kettle,19,99,` under four names gave the price 19 and the stock 99. | Blank cells were skipped before the width was looked at. | The first reading finds how wide the rows are (`Widths`), and a wider one is rejected. |
| In joined tables, columns were swapped, and headers became listings. | Only an exact copy of the header was known. | `Joins` skips a header with the same columns, and refuses the file at one with others. |
| A row with the country `ID` became the header. | Any row with a cell like `id` would do. | A header must be wider than the lines above it, or name more fields. |
| 19.99 EUR and 2500 JPY were both stored from XML. | Attributes beside text were dropped. | A currency is the number's. Mixed units refuse the file, and other attributes are named. |
| `$19⁹⁹` was 1999. | NFKC lowers raised digits. | Text with such digits is not folded, in dates too. |
| PowerShell's `'47` lost its apostrophe. | Its tables look like our exports. | An export has a [header of its own](export-does-not-import.md), and in such a table the value is rejected as ambiguous. |
| `{gift,"on sale"}` kept its quotation marks. | Only the braces were taken off. | `Splitter` reads PostgreSQL's quoting, and rejects other quoting. |
| XML that declares ISO-8859-1 was refused. | The declaration was ignored. | The parser is asked for it. |

**What is left.** If *every* row is shifted by one and ends with an empty cell, the file equals one whose rows end with a separator, and is read as that. A second header that names no known column, and
not the id's either, cannot be told from a row.

**Test.** `AmbiguitiesTest`: 27 of its 29 cases failed before.

**Cost.** A table of one row that ends with a separator which its header lacks is rejected. Each row's short cells are looked up among the column names; that was not measured alone.

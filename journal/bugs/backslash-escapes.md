# An import stored a table's escapes as text

`backslash-escapes`, found by a model that tried shops' exports. With `--split`, WooCommerce's `Cups\, Mugs` gave the category `Cups\`. `mug\nDishwasher` was stored so, and `dishwasher` missed it.

| option | verdict |
| --- | --- |
| Always unescape | Spoils `C:\new`. |
| Unescape if every backslash of the file is a valid escape | A guess, and wrong both ways: WooCommerce leaves `AC\DC` beside its `\n`, and a column of paths may have only `\t` and `\n`. |
| A note | The wrong text is still stored, with exit 0. |
| Reject the row until `--backslashes unescape` or `keep` is given | Chosen. It is how apostrophes are treated. Our own exports need no option. |

FastCSV has no escape character. PostgreSQL and MySQL escape separators and line ends outside quotes, so unescaping cells after parsing is too late. `Escapes.masking` shows the parser a noncharacter for each, and the cell gets it back.
Text that is to be split keeps its escapes until `Splitter` has cut it.

**Wrong at first.** PostgreSQL's arrays and JSON in a cell have escapes of their own, and must not be doubted. An escaped line end was taken for the sign of a stray quotation mark, even in a row with no quoted cell.

**Tests.** `FaithfulValuesTest` covers this and the five other faults of imports that were found with it. 57 of its first 62 cases failed before, some only for want of the new options. It also dumps 10,000 random texts in four dialects, and reads them back with the right line numbers.

# An import stored a spreadsheet's guards and damage as codes

`spreadsheet-codes`, found by a model in a real export of books. `="00417"` kept its wrapper, so a filter by ISBN found nothing. `4.00638E+12` was refused as an id but stored as a keyword.

`="..."` has one meaning, so it is read as its text, in any column and in the header. Our own exports put an apostrophe before such a text, so they are not affected.

Lost digits cannot be put back. A table's or XML's row is rejected if an id, keyword or attribute is a rounded, float or grouped long number, a date such as `12-Oct` (once the size 10-12), or another formula.
Each might be a true value, so `--trust-codes` keeps them. The stricter test of ids was not extended to keywords: `2.0` is a version, and `1,000` a pack.

JSON gets a note instead. An NDJSON export bears no mark and must import as it is, even with such a keyword.

**Not caught.** Dropped leading zeros, and digits past the fifteenth turned to zeros, leave no trace.

# Testing the fixes of text and imports

A model that wrote none of these fixes tried them on the real programs, as a shopper and as someone who imports files.

## What held

- 7,888 real listings (Wayfair, Amazon, and Shopify's German and Japanese categories), with 1,200 queries cut from their titles and then joined, split or misspelt.
  Adding 825 rules took no hit away. Adding 5,388 of the listings took hits from 8 queries, all with `typos`, which end at 10 exact matches.
  Answers of under 60 hits were the same in pages of 3, and each of a query's first 100 hits had a mark. `most` was not tried.
- 47 of 50 written cases of synonyms with stems, umlauts, units, typos, prefixes, Japanese, Chinese, Korean and Thai. One of the rest was the tester's slip, and one was a start of under four letters.
- 25 cases of highlights in markup, entities and joined words.
- Imports after a delete and below the version floor: each absent listing was named with its remedy, and the exit status was 1.

## What broke, and was mended

| fault | cause and fix |
| --- | --- |
| MySQL's `gift\,sale`, split by commas, was one tag, with exit 0. | The table's escape was taken for the list's. An unquoted cell now loses it first. |
| A WooCommerce row with JSON such as `\""` was rejected under `unescape`, and the message advised that option. | It doubles quotes, and escapes only `\n` and `\,`. No rule tells its `\""` from MySQL's, so it has `--backslashes woocommerce`. |
| In PostgreSQL's text dump, `"Heroes"` lost its quotation marks. | Such a row is rejected until `--no-quotes` or `--trust-quotes` is given. Only dumps with tabs are checked. |
| In JSON, listings with the rounded id `4.00638E+12` replaced each other, with exit 0. | A note was all, since JSON may be an export. An export repeats no id, so the repeat is rejected. |
| `$`, `USD` and `CAD` passed as one currency. `Currency (ISO)` was not looked at. | Each was compared with the first. A code now replaces its sign. More names are known. |
| Sound files were refused: `lb` beside `lbs`, a unit in a row with no weight, the currency of a cost outside the schema. | A unit or currency counts only where it can spoil a field. |
| German, French and Spanish dates, such as `01. Mrz`, passed as codes. | Their months are known. Italian and Portuguese are left out, since `12-set` is a real value. |
| `19.99` missed `$19.<sup>99</sup>`, and `3 1/2` missed `3<sup>1/2</sup>`. | They were dropped as footnotes. Fractions count now, and so do two digits beside a currency's sign or after a comma. |
| `2gb` found `16<sup>1, 2</sup> GB`, and `water` missed "water❶". | The space ended the mark, and only some circled numbers were marks. |

The last two change analysis 4, which no release had yet. `FaithfulValuesTest` and `RaisedMarksTest` have the cases, which failed before.

Afterwards MySQL 9.6 and PostgreSQL 15 each dumped 1,000 random rows in three ways, with backslashes, quotes and line ends in texts, lists and JSON. All six files came back exactly.
The two with quoted cells needed `--trust-quotes`, as their refusal said. WooCommerce, Shopify, Excel and Google Merchant were not run, and their files were imitated.

**Wrong at first.** The new `woocommerce` read `\n` inside lists too, and 299 of 1,000 random rows differed. Now 63 do. The two that were read had `\,` in plain text, which is taken for a list's,
and a backslash before a line's end, which that format writes just as it does the text `\n`.

## Left

- With `prefix`, `book she` missed "bookshelf" and `bookshe` missed "book shelf". A rule did not apply to a part of a split word. These became the known issue `joined-words-half-typed`.
- Under `relevance`, a split word in a title may outscore the word itself in a description.

## Mended later

Twenty new cases of `FaithfulValuesTest` and `RaisedMarksTest` failed before these changes.

| fault | cause and fix |
| --- | --- |
| JSON with several currencies got only a note. | It might have been an export. It is now refused, unless its rows have versions. An export without versions marks the rows whose currency or unit differs from its first. |
| A currency column was known only by its name. | A column whose values are all currencies counts too. Codes that are also words, such as `CUP` and `PEN`, prove nothing alone. |
| MySQL's `\0` stayed as text. | It is an escape like the others. |
| `woocommerce` read `\,` in prose and `\n` in names. | Its exporter's source escapes line ends only in descriptions, and commas only in lists. The column's English name now decides. Any other column that is not split is read as prose. |
| `64` found a 4 that `vertical-align: top` raises. | Such styles also lay out table cells and whole phrases, so they count only on an element that holds nothing but a footnote's number or `TM`. |
| `1,5 l` missed `<sup>1,5 l</sup>`. | The comma parted two footnotes. A raised number with a unit is now ordinary text, and one that stands alone is read both ways. |
| A `<sup>` inside one that was left open was not seen. | Found while mending the others. |

Two finds are no faults:

- `<b>6<sup></b>4</sup>` shows "64" by the HTML standard, which ends the superscript with the `<b>`. So `64` should find it.
- WooCommerce writes a backslash before a line's end just as it writes the text `\n`, and its own importer takes both for the text. The same goes for a list's value that ends in a backslash. The file no longer says which was meant, and we store what its format defines. The 1,000 random rows were not kept, so they were not run again.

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
- A currency column is known only by its name, and JSON with several currencies gets only a note. MySQL's `\0` stays as text.
- `64` finds `<b>6<sup></b>4</sup>`, where the HTML standard ends the superscript early, and a 4 that only `vertical-align: top` raises. `1,5 l` misses `<sup>1,5 l</sup>`.

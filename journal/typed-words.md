# A write selects by the words as they were typed

## The problem

Three releases in a row let `delete_where` take the wrong listing. Each time the rule was "whatever the index finds, less the known guesses", and each time testers, which were models, found guesses that the list lacked:
stems in six languages, `100-2000` for "1,002,000", `A` for "grade A-". Every improvement of the analysis was a possible new loss. See [guesses.md](guesses.md) for the old rule.

## Options

| option | verdict |
| --- | --- |
| More exceptions in `CertainWords` | The fourth round of the same. |
| The typed words, and also the search's certain phrase | Never wider than 0.6.0, but the manual would have to state both rules, and the two may hold at different places in a text. |
| Pieces between spaces must be equal | The simplest. It fails "red,blue", brackets, and all text without spaces. It became the tests' independent rule. |
| Find the typed characters, and ask only whether a word starts and ends there | Chosen: `TypedWords`. The lists still give the candidates, so the analysis can narrow a write and never widen it. |

## The differences that are allowed, and those that were dropped

- **Case** is folded letter by letter. Full folding makes "Masse" of "Maße". A Turkish field folds `I` to `ı`.
- **Accents count.** "año" is not "ano".
- **The English plural** needs both a regular ending and the analysis's agreement. The analysis alone equates `carry` with "Carrie" and `pc` with "10 pcs". The ending alone equates `new` with "news". A field of another language gets none: German "Kur" and "Kurs".
- **A hyphen or a slash binds.** `free` spares "sugar-free", at the price of `oak` sparing "oak/walnut".
- **A plain space parts numbers,** but before a fraction or a group such as 000. So `500 W` still selects "1 500 W" if that has a plain space. The other choice would spare "iPhone 13 128GB" from `iphone 13`.
- **Scripts without spaces** first took any substring, as the index does. Then `パン` (bread) deletes "パンツ" (trousers), which is the same bug again. ICU's dictionary now has to agree at both ends.

The property test found one mistake in the first version: a point before a letter counted as punctuation, so `.A2` selected "A2", and `.net` would have taken fishing nets.

## What a tester then found

A model that had written none of it tried about 170 chosen pairs and 1,280 random ones on the real programs. All its finds were on the side of the *typed* text, which we had treated like a listing's.

| find | cause | fix |
| --- | --- | --- |
| The words `20 €` deleted "50 €, 20 Stück". **0.6.0 had spared it.** | A lone sign was a word that could stand anywhere. | It stays between its neighbours. |
| `500 W` deleted "1 500 W" with a figure space. **0.6.0 had spared it too.** | A list of three spaces. | Any space but the plain one. |
| `Shirt <XL> Tom &amp; Jerry` deleted every size. | Dropping a doubtful tag narrows a listing, but widens a condition. | The typed text keeps it. |
| `KT-100-BLK` deleted "KT-100-BLKS". | The last letters of a code took a plural. The tests' own rule had the same mistake. | Only a word of letters with a vowel does, so `t-shirt` now spares "T-shirts". |
| `iPhone 15` spared those words in quotes. | The closing mark passed for inches. | A quotation is recognised first. |

## Saying what was spared

`spared` counts the listings that a search with the filter finds and the line does not select. We chose that over the widest reading, which `$not` uses, because a user can list exactly those.
It is a second filter for each line with words, in the same selection, so drafts, partitions and repeats under a key carry it as they do `matched`. Near matches count towards the limit on selected listings.

## What was not deleted

`CertainWords` stays, for `exclude` and `$not` in a search. There 0.6.0's manual promises that a stem or another spelling rules a listing out and a guess does not, and a spare hit destroys nothing. No write reaches it any more.

## Rolling upgrades

A write by words waits for log format 7, as it waited for 6. Otherwise a builder of 0.6.0 would delete more of one line's listings than its neighbour.

## What it costs

Of `GuessesTest`'s rows, 65 that a write used to select are now spared and counted, such as "Wi-Fi" for `wifi` and "5mm" for `5 mm`. Searches are unchanged.

A dry run that selects about 40,000 of 100,000 listings by a word took 459 to 657 ms, against 259 to 334 in 0.6.0, in three alternating runs on four cores of a busy machine. It has a second filter to run. One that selects a few took 15 ms in both.

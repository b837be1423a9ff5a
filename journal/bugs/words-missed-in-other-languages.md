# Six kinds of words were missed

**Found by** a model that read reports of other engines' bugs. All six are mended in analysis 6 alone, so older data is matched as it was until a re-index.

| kind | cause | fix |
| --- | --- | --- |
| `çanta` missed "çantası" | Lucene's stemmer gives `ça` and `çantas`. | A Turkish word also has itself as a stem, and each noun that it may be without a possessive or plural ending (`TurkishNouns`). |
| `هاتف` missed "الهاتف" | Nothing took the article off. | Both sides also have the word without it, in any field (`JoinedWords`). |
| `stoel` missed "bureaustoel" | Only German was cut. | Dutch, Swedish, Danish, Norwegian and Finnish have `CompoundCuts` too. |
| `کفش` missed "کفش‌های" | Folding drops the half-space. | A listing is also read with a space there, and a query's word may be found in its parts. |
| `100uf` missed "100µF" | Folding makes a Greek letter of the sign. | `MeasureSigns` reads µ, Ω, a size's Cyrillic or Greek x, and the Arabic point and comma. |
| `13327788123` missed "13 32 7 788 123" | Numbers were never joined across a space. | Both sides also have each run of groups as one word (`GroupedCodes`). |

**What was weighed.**

- Taking a lone و, ب or ل off every listing's word would make "وسادة" (pillow) an exact match for `سادة` (plain). So those, and Hebrew's, are only a query's guesses, and rank as typos do.
- Folding the signs away would have been simplest. But they depend on their neighbours, so `Ω` copied from "8 Ω" would miss. A listing is indexed both ways.
- Only the longest run of groups would miss the code in "E46 13 32 7 788 123 2 pcs". So every run of 7 to 20 characters with six digits counts, within the text's allowance. Six bare digits are mostly sizes, and only a query joins them.
- These words would have widened `delete_where`: `36373839` is no word of "36 37 38 39". `CertainWords` leaves out a join across spaces, and what is left of an Arabic word.

**Cost.** The first version took 7 to 11% longer on text full of codes, since it counted digits with a stream for each stretch. Timed in turns in one process, the last took 30.6 and 33.1 µs against 30.0 and 32.6
for a product of the Amazon-Google set, and 11.8 and 11.3 against 11.8 and 11.5 for one of WANDS. That was with seven digits as the least, and gave 0.2% more words at most. nDCG@10 on WANDS stayed at 0.7618.

**Tests.** `spellings-6.txt`, and `FieldLanguagesTest` for writes. A second list of 179 cases was written after the rules, and 174 were found: all 40 Turkish ones, 112 of 115 compounds, and 22 of 24 others.
The three compounds ended in a part of under four letters that was not listed, and two of those have been added since. The others were a capital Greek mu and the single character ㎌.

**What is left.** A short part must be on its language's list. How often a Dutch or Nordic part is found by chance was not counted. A phrase in quotes still needs the listing's own sign or article.

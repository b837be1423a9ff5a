# Words by field, phrases and negation

## The problem

`sofa -leather` had the matches of `sofa leather`, and `"table lamp"` those of `"lamp table"`. A word's list says only whether a listing has it, and whether in the headline.

## Positions, or the stored text

Positions would add an entry for every occurrence of every word to the part of the index that must stay in memory, and to every merge that replicas
write. All searches would pay for the few that have a phrase, and it needs a new segment format and a re-index. **They were not built, so this choice was not made by a
measurement of both.** Instead the lists give candidates, and each that passes every other test has its stored text read. A negated word needs no
reading, and nor do words of the whole headline.

A phrase is defined as having the words *and* the sequence. So the lists hold every match by definition, however the two ways of cutting text differ.

Quotes and minus signs narrow the scope, and not the filter. As a filter, ten green velvet sofas would leave `green sofa -velvet` with an empty page.

## What each change gained

`experiments/refined_searches.py`: 1M listings made of WANDS's products, its 480 queries with one facet, through HTTP, with no writes. Each figure is
microseconds of the node's processor time for a search, on four cores of a crowded machine, so only large ratios mean anything.
The last two words of each query are quoted, under the shopper's preset. The same page without quotes took 370 to 770.

| | a phrase that was seen before |
| --- | --- |
| First version: every candidate cut into tokens, and verdicts kept in a table with one slot for each | 15,500 to 21,600 |
| Plain text scanned without making tokens. They and the look for HTML were 67% of the profile. | 8,000, in one run that was still getting faster |
| And groups of eight slots. The table was about as large as the verdicts in use, so they pushed each other out on every pass. | 2,200 to 2,700; 3,400 to 4,700 among other kinds of search |

## The target of twice the page without is met only in part

| three runs each | plain | shopper | with `-Dtessera.searchCaches=false`: plain, shopper (the last of three runs) |
| --- | --- | --- | --- |
| Nothing | 243, 254, 233 | 458, 681, 366 | 504, 898 |
| A negated word | | 687, 490, 474 | |
| A word of the title | 438, 453, 487 | 875, 727, 695 | 3,313, 7,063 |
| A phrase of the title | 432, 406, 406 | 587, 625, 519 | 2,328, 3,406 |
| A quoted phrase, in any field | | **4,688, 3,906, 3,437** | **35,250** |

A phrase of the title meets it once its verdicts are kept. A quoted one does not, and one that a node has not seen misses it by far: common words lie apart in many
descriptions, and counting to 1,000 reads them all. Where stored listings are on the disk it will be worse, which was not measured. If phrases turn out to be common,
positions or indexed pairs of neighbours are the next step.

## `in` is not built

[It has been since](chosen-fields.md).
It would keep `q` itself to some fields. Near matches are graded from bitmaps of whole lists, so reading stored text there means reading every holder of every word.
Filtering afterwards is cheap but wrong under `most`: a listing with a word in another field would be dropped, and one without that word kept. It needs lists by field.
Until then `words` of a field does it for exact words, with only that field's stop words and stems. Another language's stop words still apply to `q`.

# Lists for phrases and for fields, and `in`

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

## The problem

A page with a phrase should cost at most twice the page without. [Reading the candidates' text](../words-by-field.md) cost 3 to 9 times. And `in` could not be
built at all, since a word's list says only whether the word is in the headline. Whatever mends these must cost nothing to a shop that uses neither.

## How it was measured

    java -DindexPhrases=true -cp 'cli/target/*:cli/target/lib/*' experiments/RefinedCost.java WANDS_DIR DIR

The listings are WANDS's 43,000 products, repeated, with descriptions cut at 300 characters. *Recurring* queries are its 480, and *new* ones are two to five words of some
title. The last two or three words are quoted. A figure is microseconds of a replica's search threads for one page with a facet, through HTTP.
Each table is of single runs, with the primary, the replica and the driver on the same four cores of a crowded machine, so differences under a third mean little.
Unless it says otherwise there were 1M listings and 5,000 updates a second. Repeated products have fewer distinct pairs than a real catalogue of that size, so its dictionary would be larger.

## Options for phrases

| option | a page with a phrase | index | primary's time for a put |
| --- | --- | --- | --- |
| Read the candidates | 3.0 to 9.4 times | 463 MB | 63 and 64 µs |
| The same, with the cached headline first | Not built: see below | the same | the same |
| Positions, as Lucene has them | 1.6 to 1.9 times, for the match and count alone | lists 2.2 times as large | 1.7 times |
| **A list for each pair of neighbours** | 1.1 to 1.4 times | 652 MB | 105 and 113 µs |

Reading was lazy and in rank order already, and the guess was that trying the headline first would save most of it. A count on WANDS showed otherwise. At 4M a recurring query reads
1,216 candidates: 94 have the phrase in the headline, 53 in the description, and 1,070 nowhere. Each of those must be read to its end, so the headline can save 8%.
The scan was 37% of the profile and unpacking 18%. With both free it would still miss the target.

Positions were measured in Lucene (`experiments/PositionsCost.java`), and not built here: 39 and 87 bytes a listing, 12.7 and 22.2 µs to index, and 242 to 287 µs against 404 to 460 for a search.
They cost the writes about as much as pairs do, and are smaller. But they still visit every candidate, and need a new section, codec and merge. Pairs are just
more terms. So the segment format stayed at 5, and flushes, merges, re-indexing and shipping took them as they were.

Every index costs each put some 70% more. So pairs are an option of the schema, `index_phrases`, and the default still reads.
A filter of each listing's pairs, made by the node as it reads, would need no option. It was not built, since every merge would throw it away.

### Three words

"red oak or oak desk" has both pairs of "red oak desk", so pairs alone would have every match read. But a pair has no use for its posting's headline bit.
That now says that its second word never stands in the field but after its first. If all pairs but the last have it, the phrase is certain, and only the other candidates are read.

### Recurring phrases

A required phrase depends on no snapshot, so it joined the keywords in the key of the query cache. Without pairs, that alone took a recurring shopper's page
from 2,305 to 2,507 µs down to 1,003 to 1,630. It stays outside if some other filter may rule out most candidates before they are read.
Under 60,000 updates a second no gain was seen. The likely cause is that merges replaced the segments before a phrase came again.

## `in`

The answer is what it would be if only those fields were searched. A search gets a view of the snapshot that says so, and the few classes that open a word's lists follow it.
So typos, `most`, synonyms and all that they count need no code of their own. Relevance still scores the whole headline, since its cache is by listing.

| the fields | who has a word | a page |
| --- | --- | --- |
| All the headline fields | The headline bits of its list | 1.1 to 1.5 times |
| Any, under `index_by_field` | The union of each field's own list. The index took 570 MB, and a put 69 µs. | 1.2 to 1.3 times |
| Any others | Refused. Under `most` it would read every holder of every word. | |

Fields' own lists have no [stored lists of starts](../prefix-lists.md), only those that a node merges for itself. Prefixes of one letter under them were not timed.

## Under 60,000 updates a second

| | no condition, µs | phrase of 2 | phrase of 3 | country | shop | place | `in` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **4M, default schema** | | | | | | | |
| shopper, recurring | 1,125 | **10.3** | **9.3** | 1.7 | 1.3 | 1.2 | 1.4 |
| shopper, new | 1,071 | **7.1** | **7.6** | 1.5 | 1.3 | 1.3 | 1.3 |
| plain, recurring | 545 | **10.5** | **7.9** | 1.1 | 0.8 | 1.6 | 1.1 |
| plain, new | 714 | **8.2** | **10.6** | 1.3 | 0.7 | 1.7 | 1.8 |
| **2M, `index_phrases`** | | | | | | | |
| shopper, recurring | 881 | 1.0 | 0.9 | **2.2** | 1.8 | 1.3 | 1.7 |
| shopper, new | 990 | 1.3 | 1.5 | 2.0 | 1.5 | 1.1 | 1.2 |
| plain, recurring | 634 | 1.2 | 1.1 | 1.0 | 0.7 | 1.3 | 1.0 |
| plain, new | 677 | 1.6 | 1.9 | 1.0 | 0.8 | 1.4 | 1.3 |

The other columns are times the first, and those in bold miss the target. The second half has 2M because the disk had no room for more.

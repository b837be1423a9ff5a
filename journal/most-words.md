# Finding something, without BM25

## The problem

One word too many finds nothing. Searching one shop's listings by another's titles, every word finds the product 52% of the time in one
direction and 27% in the other. The usual cure is any word, by BM25. But BM25 takes a word's weight from the whole corpus, deleted
listings included until a merge drops them, so scores would differ with what had been merged. Exact statistics for each snapshot would
mean reading the old text of every listing that is replaced or deleted.

## What ships

Words are given up one at a time until ten listings match. Near matches go by words lacking, typos, words outside the headline, and
letters lacking. A word's length stands in for its rarity, and depends on no other listing.

A fixed ten, and not the page's size, keeps the *set* of matches a function of the query. So totals, facets, sorts, cursors and exports
agree. Counting the words in the headline, where at first we only asked whether all were there, gained two points (`ed99342`).

That matches plain BM25 among Google's short descriptions (96.2% against 96.0%), and is 6.6 points behind among Amazon's long ones.
The whole table is in [ranking.md](manual-0.5.0/ranking.md#beside-bm25).

## Filters must have no say

The first release counted the ten among the listings that passed the filters. That reads well, since a search within one seller then
always finds something. But a shopper who ticked a brand with a count of 1 got 21 listings: one was fewer than ten, so words were
given up. The oracle had the same rule, so no test objected. `NarrowingTest` now compares answers with each other instead: dropping
a filter keeps every match and their order, and an exact count is the total after the tick. Prefixes, typos and synonyms passed it
unchanged, since they ask only about the listing in hand.

If a filter is never to add a match, the words must be given up at least as far without it as with it. That leaves few rules:

| rule | outcome |
| --- | --- |
| Any one word matches, always | Each listing is judged alone. But every search is padded with listings that share one word, in its total, its facets and any sort by price. |
| A fixed share of the words, as `minimum_should_match` | The same padding, less of it, and a long query with many strays finds nothing. |
| Count the ten under some filters, such as those with no facet | The matches would depend on which facets were asked for, and a filter of the other kind still adds matches. |
| The answer gives the number of words lacking, and the client sends it back | Right only for clients that know to. |
| **Count the ten with no filter or exclusion** | Ships. |

The losers were reasoned about, not built. The price is that a filter which is always on, such as one seller's shop, can leave nothing
where it used to fall back.

The rule costs a search nothing if it has no filter, or has ten matches with every word under its filters, since then it has ten
without them. Any other first looks for ten unfiltered matches, which usually ends in the largest segment's first batch, and is then
spared the levels that it used to read.

## Could another order close the gap?

Yes, but not alone. From `experiments/near_order.py`, recall at 10 / at 1 among Amazon's listings, where plain BM25 has 95.7 / 71.6:

| order | give up words until 10 match | 30 | 100 | any word matches |
| --- | --- | --- | --- | --- |
| Words, then headline words (ships) | 89.5 / 67.8 | 89.5 / 67.8 | 89.5 / 67.8 | 89.5 / 67.8 |
| Headline words, then words | 89.7 / 73.4 | 93.0 / 74.3 | 97.2 / 74.7 | 97.4 / 74.8 |
| Their sum | 89.9 / 72.8 | 92.9 / 73.7 | 95.7 / 73.8 | 95.7 / 73.8 |
| Letters, twice in the headline | 89.2 / 71.3 | 92.0 / 72.4 | 95.4 / 73.4 | 95.8 / 73.6 |

Among Google's listings every cell is between 95.6 and 96.4.

So the gap is not for want of word rarity. It is mostly the *set*: long descriptions have more of anyone's words, and fill
the ten before the right listing gets in. With 100 and the headline first, no statistics are needed to pass plain BM25.

That did not ship. A listing with fewer of the words would come before one with more, which is not what `most` says. A search with 10 to
99 exact matches would be padded with worse ones, in its total, its facets and every sort by price. And each level of words lacking
would have to be read to its end, where now the first full page stops it, in what is already the slowest feature. It has since become
[a sort of its own](relevance.md), which pads only a search with fewer than 10 full matches. All of this was chosen on one data set, with no part held out.

## Finding the matches

A listing that lacks *m* words has one of the *m* + 1 rarest. So a level can be *m* + 1 disjoint plans in each segment, each led by one
word, with a `MinimumMatch` that counts the others. They are ordinary plans, so filters, sorts and facets need nothing, and they stop early.

But each level reads the lists again, so the work grows with the cube of the query's length. Sixty words with `prefix` and `typos` took
1 to 14 seconds at 4M listings, within the limits.

| option | outcome |
| --- | --- |
| One pass in the manner of MaxScore, with a threshold that rises | Reasoned. The threshold is that of the tenth best listing, so it is a level too low for most of the pass. With 60 words it still probes a million candidates in dozens of lists. |
| A counter for each doc | Reasoned: a few nanoseconds a posting, and 60 common words have 30 million. |
| Counts as bitmaps, one for each binary digit, 64 docs at a time | Its cost does not depend on the level. But it reads every list whole, which the first levels of a short query need not. |
| **Plans until they would have cost as much as that, and then the bitmaps, in each segment by itself** | Shipped in 0.3.0 (`WordCounts`), and [since replaced](near-matches.md). A level with too many docs to keep goes back to plans. |

| µs, mean / p99, measured as for [typos](typo-look-up.md#results) | before | after |
| --- | --- | --- |
| 60 of the 200 commonest words, with `prefix` and `typos` | 2,680,000 | 16,500 |
| 60 words from titles, likewise | 847,000 | 16,800 |
| Eight words, two of them strays | 573 / 1,452 | 402 / 709 |
| Four words, one a stray | 281 / 525 | 260 / 542 |
| ESCI's queries and one more word, in real product texts | 189 / 526 | 170 / 499 |

At 4M the long queries took 21 to 31 ms. Once the node has learnt its words, the longest stretch between two checkpoints was 0.9 ms.

Short queries gained little, and their profile is flat: look-ups, counting and grading in each of some twenty segments. Three things
that we had wrong each took a tenth of the time or so. The counts tested every doc for deletion, where only those that can raise the
threshold need it. The plans tested deletes before words. And grading probed every word twice, where the headline alone rules out most
docs. Keeping more docs of a crowded level, and switching to the bitmaps sooner, made no difference.

# What a page costs in a large partition, and why it has no depth in rank

## The problem

A page cost 0.5.0 about 2.4 times as much at 16M listings as at 4M, on a replica. The aim was three times 0.5.0's pages at 16M, and a cost that stops following the size.
[The executor's design](page-executor.md#a-depth-in-rank) proposed a depth in rank for the optional work. **We measured it and did not build it. It would gain at most 1.24 times at 16M, and lose products that shoppers find today.** The page's definition is unchanged.

## How it was measured

A lone store took 16M listings of a real shop's catalogue, and then 15,000 updates a second for 40 s. That left 18 segments, with 7.1M, 3.7M, 3.5M and 1.3M docs in the largest, and under 1% deleted.
Times are thread CPU from a request's bytes to the answer's, over 20,000 searches after 40,000 others, of which 62% repeat a text. The segments stood still, and there was no HTTP or replay.
Each figure is one run on a crowded EPYC guest. The columns below are separate runs, so differences under a tenth mean little.

"2M" is the store without its three largest segments. "94M" has each of its four largest six times. Copies share the processor's caches and the cache of matches, which flatters it.

## What grows

| µs a search | 2M | 4M | 16M | 94M |
| --- | --- | --- | --- | --- |
| **All** | 451 | 529 | 679 | 1,514 |
| A new text | 572 | 714 | 1,006 | 2,468 |
| A text that was seen | 378 | 416 | 478 | 932 |
| Gives up words (17%, 15%, 12% and 7% of searches) | 859 | 1,059 | 1,444 | 4,935 |
| Has all its words, and under 1,000 matches | 392 | 459 | 677 | 1,448 |
| Has more | 441 | 543 | 663 | 1,510 |
| No words | 203 | 223 | 223 | 282 |
| Of all: deciding and counting | 185 | 201 | 262 | 565 |
| Of all: finding the first hits | 90 | 94 | 156 | 572 |
| p99 | 1,649 | 2,265 | 3,903 | 14,410 |

So 16M now costs 1.3 times what 4M does. [The cache of matches](match-cache-at-size.md) is what holds it down: with all caches off, 16M takes 1,193.
In step with 0.5.0, each on a store that it had written, 16M took 643 µs against 972, with a p99 of 3.7 ms against 6.6. That is 1.5 times. With one graded list for each segment it gained a further 1.08 in step, so **it is about 1.6 times, and the aim is missed.** Nothing ran on a replica under writes.

What grows is one pass over the lists of common words. Three things need it: proving that there are few matches, finding the best grades or the headline's matches for the window, and a sort by price, which is 15% of the time at 94M.

## A depth in rank

The depth was the rank above which 2M listings lie. We bounded its gain without building it: a search that a rule would cut short was given its own time at 2M. One that gives up words also kept 45% of its time for counting, since exact matches must be found at any depth.

| rule | 16M | 94M | p99 at 94M, ms |
| --- | --- | --- | --- |
| None | 679 | 1,514 | 14.4 |
| A listing that lacks a word matches only above the depth | 635 | 1,275 | 10.0 |
| If 100 listings above it have every word, the count and the window stop there | 593 | 1,189 | 13.5 |
| Both | 549 | 949 | 8.7 |
| And a sort by price stops there too | 520 | 811 | 6.9 |

WANDS is too small to be touched by a depth, so we counted what lies below it on today's first pages, over 20,000 of them at 16M. A *known product* is the listing from whose title a query was made.

| searches | share | pages with a hit below the depth | whose first hit is | known products on the page; below the depth |
| --- | --- | --- | --- | --- |
| The second rule applies | 61% | 13% | 4.6% | 165; 72 |
| Words are given up | 14% | 80% | 61% | Found at any depth |

The second rule would take 44% of those known products off the page, since a popular listing with the words in its description would beat a rare one with them in its title. That bars it.
The first keeps them, but may change up to four in five of its pages, for 1.07 times at 16M and 1.19 at 94M. The design's exception for rare words would give some of both back.
It also needs a rank in the logged configuration, which a primary that has no listings must learn from all builders. It is worth another look only for partitions of 100M.

We weighed two depths that need no configuration, on paper:

- **The window is drawn from the first 1,000 matches in rank order.** It saves at most the search for the first hits, and loses the same products at any size.
- **The `Census` finds a step of a ladder of ranks.** Each snapshot would need its live listings counted above each step, and near a step some partition always assumes wrongly.

## Smaller windows

Searches that give up words score 300 listings, and by the profile could save about a tenth by scoring 100. That is 3% of all the time at 4M. Each rule applies to queries of up to five words, and was judged [as before](cheaper-pages.md#how-rules-were-judged), with other slips and no manufacturer.

| rule | WANDS | designed | mistyped | Amazon's titles | Google's titles |
| --- | --- | --- | --- | --- | --- |
| None | 0.7618 | 0.7599 | 0.7064 | 1,088 / 842 | 1,266 / 1,064 |
| A window of 100 | 0.7605 | 0.7576 | 0.7103 | 1,089 / 842 | 1,265 / 1,063 |
| And words are given up until 50 match | 0.7614 | 0.7561 | 0.7129 | 1,089 / 842 | 1,264 / 1,062 |
| Until 24 | 0.7606 | 0.7549 | 0.7153 | 1,088 / 842 | 1,260 / 1,059 |
| Until 10 | 0.7549 | 0.7542 | 0.7195 | 1,088 / 842 | 1,257 / 1,057 |
| A window of 64, also with all the words | 0.7618 | 0.7584 | 0.7139 | 1,089 / 842 | 1,265 / 1,063 |
| The same with 48 | 0.7607 | 0.7563 | 0.7126 | 1,089 / 842 | 1,261 / 1,060 |

Most differences may be chance, but every rule is lower under the designed schema and finds fewer of Google's titles. None was taken.

## Lists

Lists of headlines alone would serve only the window's search past the count. By the profile that is about 5% of the time at 16M and 12% at 94M, of which they could save two thirds. Lists of pairs were [too large](page-executor.md#the-options). Neither was built.

## Phrases

**This is not mended,** though [a sieve](phrase-sieve.md) has since made it up to 2.7 times as fast. At 4M, a page whose last two words are quoted takes 58 ms when it is new, and 5 when it was seen. `"table wood"` took 0.8 s, and `"the and"` 13 s. A candidate costs some 4 µs:
three fifths to scan its text, a quarter to unpack it, and a tenth to fetch it. So a quicker scan gains two times at most. Testing the second letter before anything else gained 1.18 times, in step. Only an index of neighbours would do more.
[Lists of them](unreleased/phrase-and-field-lists.md) cost each put 70% more. A filter of each listing's neighbours would be cheaper, but a phrase matches across plurals, hyphens and joined words, so it could hold only the letters on either side of a seam. We put that at six times for 96 bytes a listing, and did not try it.

## Wrong guesses

- We expected the searches that give up words to be what grows. They get rarer as the catalogue grows, so they are a quarter to a third of the time at every size.
- We expected to confirm the 2.4 times. Most of it had already gone.

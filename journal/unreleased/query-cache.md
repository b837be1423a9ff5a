# Keeping what a query matches in each segment

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

## The problem

A shop's traffic ran [1.65 times as fast as on 0.3.0](../runs/shop-against-0.3.0.md), and the aim is three times with the same answers. [Two](../near-matches.md) [rounds](../results-page-cost.md) of tuning had left a flat profile.
But queries repeat, and what a query's words match in a segment depends on no delete, patch, sort or page. So we kept that.

**A shop's search costs 10 to 14% less in the engine, and one with varied requests 0 to 7% less. The aim is missed, and on this traffic no such cache can meet it.**

## How it was measured

A variant of [`RecordedStream`](../../experiments/RecordedStream.java) played 23 to 58 s of a primary's log to a replica's store, and searched after each flush. Times are thread CPU from a request's bytes to the answer's, in the last 28 to 50% of a run.

| set | listings | requests |
| --- | --- | --- |
| A | 4M of WANDS's word chains in about 16 segments, under 60,000 updates a second | Queries of WANDS and ESCI and from titles, with Zipf skew; 6,000 a second |
| V | The same | The same queries. Limits, offsets, counts, filters, windows, sorts, facets and typos are drawn anew for each. |
| U | The same | Those of A, with no query twice |
| B | 1M of the benchmark's `shop`, with the text of WANDS and of Amazon and Google products, under 15,000 | The benchmark's, with ESCI's queries. 46% give up words. |

Two builds ran at once, with two threads each, on four cores of a crowded guest. In one batch of runs, searches that none of this touches differed by 8% between processes. **Every pair gave the same checksum of all its answers**, which were 70,000 to 350,000.

## The bound

We took it from the profile, by how often a search's query had been seen before.

| on A, before | of searches | µs | of the time |
| --- | --- | --- | --- |
| Never | 28% | 928 | 38% |
| Once | 6% | 693 | 7% |
| More often | 55% | 630 | 52% |
| No words | 7% | 240 | 3% |

A quarter of a replica's time is not the engine's, so three times needs 270 µs where this run had 688. New queries alone take 260.
Of a repeated search we took 60% to be work on lists and headlines, and so hoped for 1.45 times. That was wrong: see [what is left](#what-is-left).

## The options

| option | outcome |
| --- | --- |
| Keep whole answers until something that they cover changes | Reasoned: the 1,000 listings under a page's facets change 5 to 12 times a second, and even one of the 100 commonest requests comes about 4 times. |
| Keep each segment's facet counts too, and follow its journals | Reasoned: a second's journal is longer than the list of matches. |
| One entry for a query and all its segments, as objects on the heap | Reasoned: each flush rewrites it, and each young collection would copy some 20 MB of new entries. |
| **A record for each query and segment, in rings off the heap** | Ships. It replaces the near matches' entries in `MatchCache`. |

A plan now has two layers. The inner one finds what the segment's terms alone decide: the words, and the keyword values and phrases that a filter requires. A `CachedList` holds the docs that it has given so far, and makes that plan only for a search that reads further.
The outer one applies the snapshot's deletes and the other filters, on every search. So nothing is ever invalidated.

A record has such lists for the exact matches, for those in the headline, for those with whole words and for each level of near matches. It also has the grades that pages have needed, and the scores that come from the listings' texts. Short highlights have records of their own.

- The key is the segment's serial, the schema, the synonyms, the text, `prefix`, `in` and those values and phrases.
- Near matches, scores and highlights also depend on what other listings decided: whether typos count, which words are unknown, and which words of synonyms are rare. They are used only by a search that decides the same.
- A text that is a live listing's id is not cached, nor a page whose cursor has brought older synonyms.
- Only finished work is written back, so a search that is cut short leaves no part of a record.

## Results

µs a search, before and after. The runs marked * had a profiler on the later build, and lacked the highlights' records.

| | all | new queries | seen once | 2 to 9 times | more often | no words |
| --- | --- | --- | --- | --- | --- | --- |
| A * | 597 to 513 | 810 to 796 | 597 to 615 | 500 to 429 | 563 to 393 | 202 to 192 |
| A | 616 to 555 | 835 to 854 | 621 to 665 | 513 to 472 | 583 to 424 | 213 to 215 |
| A, a longer run | 621 to 550 | 877 to 881 | 659 to 703 | 527 to 509 | 577 to 418 | 221 to 217 |
| U | 933 to 916 | 933 to 916 | | | | |
| V * | 627 to 606 | 798 to 838 | 610 to 680 | 548 to 541 | 620 to 522 | 207 to 216 |
| B * | 712 to 748 | 742 to 792 | 775 to 865 | 746 to 834 | 720 to 693 | 358 to 379 |

With the last column as a yardstick, V gained about 7% and **B nothing**. B's searches mostly give up words, and the older cache had kept the costliest part of those already.

| change, alone | outcome on A |
| --- | --- |
| Write records from a query's first search on (`b0e15885`) | New queries cost 8% more, and the mix 10% less. Most never come again. |
| **Only from its second** (`ac248172`) | New queries cost what they did, and the mix 14% less. |
| Cache only segments from 16,000 listings, not from 1,024 | No difference beyond the noise |
| 256 MB in place of 128 | Queries seen 2 to 9 times: 470 to 431 µs. The mix: 549 to 547, or 2% less by the yardstick of new queries. Not taken. |
| **Keep highlights** | Such a page cost 1.47 times a plain one, and now 1.34. |
| **Grade by probing** where a filter leaves few near matches, not by a third pass | A refined page cost 1.22 times a plain one, and now 1.18. |

It costs up to 64 bytes a listing off the heap, and at most 1/32 of the heap's size. The node's budget counts that.

## How it is tested

`CachedQueriesTest` asks 32 queries with random filters, sorts and pages, in new and old snapshots, while hits are deleted and patched, segments merge, and the synonyms and the schema change. Some searches are cut short.
Each answer must equal that of the same search without the cache, in 1, 3 and 16 partitions too, and some go to the oracle.

We took out twelve parts of the keys and guards, one at a time. The random searches caught ten. A live id and the highlights' decisions each got a test of their own, which catches it.
Fourteen of the oracle's suites also passed with every segment cached, and every query admitted at once.

## What is left

A query that has been seen often still costs twice what a category's page does. As shares of all the time on A, repeated searches spend 8% on lists and 2% on headlines that no record has, and 2% on reading and writing records.
**Another 33% goes to what depends on the snapshot, or is per request:** facets, guesses and look-ups for young segments, filtering and merging in rank order, parsing, and hits. None of those has more than 5%.

- Hiding all segments under 1,024 listings saves 9%. Their near matches are 2.5% and their look-ups 2.2%, and the rest is spread out. We found no step worth its code.
- Sharing a level's first pass among searches with different keyword filters would save at most a part of 3%. It was not built.

### A cheaper preset

`"window": 100` also holds after words are given up, where the default is 300. It took B from 775 to 654 µs. On A it took a page that gives up words from about 1,420 to 1,100, in runs minutes apart.

| window after giving up words | nDCG@10 on WANDS, default schema | designed schema | [known product](../relevance.md) in the first ten |
| --- | --- | --- | --- |
| **300** | 0.747 | 0.751 | 99.4% |
| 200 | 0.747 | 0.752 | 98.9% |
| 100 | 0.749 | 0.751 | 98.2% |
| 50 | 0.747 | 0.750 | 95.9% |

No page was empty. WANDS cannot tell these apart, but a window of 100 misses a known product three times as often. That is too much for a sixth of the time, so the preset stays as it is. A shop with short queries can set the window itself.

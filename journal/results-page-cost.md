# A second try at a shop's results page

## The problem

A shop's traffic ran [1.46 times as fast as on 0.3.0](runs/shop-against-0.3.0.md), and the aim is three times. So a search's CPU had to halve. **It fell by about a tenth in the engine, and the aim is missed.**
We expected the layout of a segment, or the many young segments, to be the limit. Neither is.

## How it was measured

[`RecordedStream`](../experiments/RecordedStream.java), with its requests read from a file, played 20 s of a primary's log to a replica's store, and searched after each flush. Times are thread CPU from a request's bytes to the answer's.

| set | listings | requests |
| --- | --- | --- |
| A | 4M of WANDS's word chains, in 16 segments with 17% dead, under 60,000 updates a second | Queries of WANDS and ESCI and from titles, with Zipf skew |
| A2 | The same | No query twice. Limits, counts, facets, filters, windows, boosts, sorts and second pages vary. |
| B | 1M of the benchmark's `shop`, with the text of WANDS and of Amazon and Google products, under 30,000 | The benchmark's, with ESCI's queries |

Builds ran side by side on four cores of a crowded Zen 5 guest. Two processes of one build differed by 8%, until each one's thread was moved to the next core every 100 ms. Then they differed by 1 or 2%.
Runs minutes apart still differ by 25%. **Every pair gave the same checksum of all its answers**, which were 70,000 to 220,000.

Our first tape had analysis 1, since `Schema.parse` takes that if none is named. It showed typos in every second search. A counter of guesses that stayed at 0 gave it away.

## Where the time goes

A real replica with 1M listings, under 30,000 updates a second, spent 74% of its CPU on parsing and searching, 9% on HTTP and 17% on following the primary. That leaves out the compiler.

| on A, before | µs | what it must do | floor, µs |
| --- | --- | --- | --- |
| Finding and grading near matches | 141 | Set 15,000 bits at 0.6 ns, read 150 KB of bitmaps, and grade 1,300 docs at 12 ns | 30 |
| Typos, guesses and their lists | 66 | About 400 scattered lines | 8 |
| Exact matches, their tiers, and the facets' cut | 114 | About 7,000 probes at 2 ns, and 1,500 lines | 30 |
| Scoring | 74 | About 90 headlines at 100 ns | 10 |
| Facets | 43 | About 1,000 lines | 12 |
| Look-ups and plans | 45 | About 50 terms in segments | 5 |
| Parsing, hits and highlights | 58 | | 12 |
| All | 668 | | about 120 |

The first row's amounts were counted, and the others are estimates. A page that gives up words took 1,790 µs, other pages 490 to 630, a keystroke 370 and a category's page 220. No method has more than 4%.

## Bounds on larger designs

Each was had by cheating, before anything was built.

| what if | how | outcome |
| --- | --- | --- |
| Words in 1 listing of 128 had bitmaps, as those in 1 of 32 do | Copies, made on first use | 643 to 635 µs, for 0.9 GB. From 1 in 512: 657 µs, for 3 GB. **So the format stays.** |
| Headlines had a column of tokens | Their misses' share of the profile | At most 5% now, less the work of flushes and merges |
| Segments under 5,000 listings cost nothing | They were hidden | 10 to 12% |
| Nor those under 300,000 | The same | 19% |
| Nothing missed the processor's caches | Each search was run twice, and the second timed | 29%, some of it from the node's own caches |
| Every query had been seen twice before | Such pages alone | 613 µs, against 1,110 for a new query |

So most of the time goes to instructions, in hundreds of methods. With the existing caches off, A takes 908 µs in place of 608.
Keeping whole requests' matches for each segment would gain only where requests repeat, and was not built.

## What each change gave

Each is the change in its own code's time, in µs a search.

| change | A | A2 | B |
| --- | --- | --- | --- |
| **Headlines as codes of three bytes** (`bb1734c4`). The same ring holds nearly three times as many, and titles are split eight bytes at a time. | 78 to 63 | 132 to 115 | 229 to 137 |
| **A word's typos are kept** until a word within reach of it is learnt (`76a93a38`) | 20 to 7 | 35 to 12 | 25 to 9 |
| **A shortlist from the lists' members alone, and one visit to each list to grade it** (`92a7d034`) | 141 to 130 | 355 to 312 | 143 to 149 |
| All of a query's words are looked up together (`d4c6b2c5`) | | 37 to 39 | 31 to 26 |
| A long page of near matches also stops at its last rank (`47e8288c`) | | 94 to 81 | 94 to 93 |
| A shortlist leaves its longest lists to the probes (`034a17f2`) | | 294 to 286, with the row above | 131 to 137 |
| No streams and iterators in spellings and highlights (`e24b6db4`) | | 28 to 23 | 64 to 61 |
| Marking a sorted list's members in a loop with no call | | 50 to 41 | |

`ac4e3d3b` tries a quantity's patterns only where their signs are. It was not timed alone.

The first three took A2 from 1,170 to 1,089 µs and B from 1,109 to 1,027. The next four took a further 2% off each.
In a longer run, all but the last took A from 688 to 602 µs. But 35 µs of that were in loading facets' rows, which we had not touched and cannot explain, so we count 8%.
A search allocates 164 KB in place of 178. No site has over 5% of that.

## What it costs

Segments, flushes and merges are as before. The headlines take up to 140 bytes a listing in place of 54, but their cap rose only from 1/28 to 1/25 of the heap's size. Kept typos take under 1/128 of the heap.
Learning a new word now takes a short lock. The plain searches of `market` took 218 µs on B, before and after. Nothing was measured at 20M listings.

## What lost

| idea | outcome |
| --- | --- |
| Keep only 1,500 or 3,000 matches of a level, and let the page shortlist by headline bits | No gain. The page's second pass cost what the first had saved. |
| Less inlining; more inlining | 15% and 6% slower, each within or near that day's noise |
| No loop unrolling or safepoints; 256-bit vectors; compiling nine more loops by themselves | 2% slower; the same; 3% slower |
| A young generation of 16 MB, to stay in the cache | 7% slower, within that noise |
| Four times the room for split words' lists; ranges of 131,072 docs | No gain |
| Columns in the cache of terms for segments from 1,024 listings | Under 1%, and every flush of that size would start a generation |

Each was a flag, a constant or a few lines, and was not committed.

We had guessed that the shortlist would halve near matches. It halved their bitmaps, but a probe takes several times the 2 ns that it does alone.

## What is left

With the same answers we see no single step of more than a tenth. Halving needs a page that is defined for less work: fewer guesses once exact matches abound, a smaller window after words are given up, or facets over fewer matches.

# The window, its scores, and the facets' rows

## The problem

[The executor's design](page-executor.md) gave scoring, facets and rank order 366 µs of a page on `shop` and 787 on `bazaar`, and aimed at 155 and 220.
[Segment 6](segment-six.md) had just taken the stored listings out of scoring, and nothing of it had been timed.

## How it was measured

[`InStep`](../experiments/in-step/InStep.java) ran two builds in turns on the stores of 4M listings, with async-profiler on the CPU clock at 0.5 ms. A Zen 3 guest had a load of 20 to 150 on 32 cores,
so the same build took from 3,350 to 5,400 µs on `bazaar`. **Each figure is of one run. Compare only those of one row.** No answer differed in any of these runs.

A run of 20,000 searches is short: the compiler has not finished, and the facets' rows are still being written. Both flatter the old build.

## What each change gained by itself

| change | workload | what was timed | before, µs | after | the whole page |
| --- | --- | --- | --- | --- | --- |
| A window of columns in no order, a heap for the page, and a matcher in primitives | `shop` | Scoring and collecting | 276 | 276 | 0.99 times |
| The same, with boosts by batches and ramps in longs | `bazaar` | Pages with boosts | 3,764 | 3,533 | 1.02 |
| No rows of order | `shop` | Ranks and ties | 34 | 9 | 1.02 |
| One cell for each facet, attributes too | `bazaar` | Plain facets | 256 | 162, and 88 to write rows | 1.06, with the next three |
| Counts by product, in batches | `bazaar` | Derived facets | 94 | 59 | |
| Values of `distinct`, in batches | `bazaar` | Reading them | 34 | 21 | |
| The query's tokens by the headlines' fast path | `bazaar` | Setting up the matcher | 43 | 29 | |
| Ties broken only where they matter, ids' heads read once, and a smaller second round of `distinct` | `bazaar` | The whole page | 4,895 | 4,878 | 1.00 |

## The window

`collect.Window` has a column for each of segment, doc, key, tier and rank. A `ScorePart` fills its columns of `Scores` for all rows, and `ScoreOrder` makes objects only of the hits that a page takes.

**It is not sorted.** Scores need the set and each rank, but not the order. So ids are read only for the tie at the window's edge, and for hits of equal score.
The columns are not reused between searches either. All of them come to under 20 KB, and a reused one would have to let go of its segments.

**This gained nothing on `shop`,** which was my largest wrong guess. I took the four objects for each candidate for a real cost, and they were 8 KB of 162. Segment 6 had already taken the gain, from 182 to 99 µs.
What is left is cache misses:

| `shop`, µs of 1,084 | |
| --- | --- |
| Fetching the starts and the tokens of about 140 headlines | 35 |
| Comparing them | 20 |
| Setting up the matcher, mostly plurals | 16 |
| Ranks, and each one's share | 22, and about 12 without the rows of order |

The design allowed 18 ns for an overlapped miss. Here a loop of nothing but loads takes 40 to 60 ns for each line, so 400 lines have a floor of 20 µs, and the aim of 40 was out of reach on this machine.

Not built:

- **Scoring only those that could reach the page.** The headline is worth 135 points, and a good hit gets about 100. That slack exceeds what the other parts differ by, so on paper nothing is ruled out.
- **Fewer lines for a headline.** Codes would halve them, at the costs that [segment 6](segment-six.md#headline-tokens) lists.

A ramp divided `BigDecimal`s for each listing. It now uses longs where the numbers are short decimals, and doubles where the share is clearly between two thousandths. The decimals decide the rest, and `RampBoostTest` compares the ways.

## The rows of order did not pay

They held a doc's rank beside its id's head, in 16 bytes. Packed ranks take a few bits, and the best part of each segment stays in the cache. A row had a line nearly to itself, so **every** rank became a miss, to spare two for the tied ones.
They are gone, with 16 bytes a listing. A merge of tied docs now reads each id's head once, into an array.

## Facets

A row had three bytes for each *value*, and 24 in all. A category with its ancestors took four cells, and attributes none, so most facets of `bazaar` went through the columns: 89 µs, against 44 for the rest.

Now a field has one cell. It holds a value's id, or the number of a set of ids in `ValueSets`. A search counts the sets, and then adds each distinct one's members. Eight fields fit in the same 24 bytes.
A field with over 32,768 sets leaves the later ones to the columns.

**Rows cost more to write,** about 0.4 µs a listing for eight fields here. Searches write them 512 at a time, so a whole index of 4M takes some 2 s of CPU, and then each merge's output again. That was not measured on a replica.
What is left of a facet is one line for each match (31 to 47 µs), one more for each numeric facet (27 to 37), and the counting (33).

Cells of 16 bits would make an aligned row of 16 bytes, and a quarter fewer lines. Sellers and brands do not fit them, so I did not try.

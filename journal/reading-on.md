# Reading on past one product or seller

## The problem

Four depths fed a page: a list's candidates, the nearest listings, the entries compared for those, and `spread`'s 200 hits. Each counted listings, so one product's variants or one seller could use it up.
An answer must stay the same in any number of partitions, so "read until there are enough" needs a definition that partitions can answer in parts.

## Lists and the nearest go by least values

`distinct` is greedy: a listing is left out if an earlier *hit* shares any value. With several values, that cannot be worked out in parts, since a listing in another partition may free one here.

| option | verdict |
| --- | --- |
| The greedy rule at the gatherer, with a round whenever it runs short | Exact, but six variants a product would cost two or three rounds on every page. Not built. |
| Drop a listing only if an earlier one with a single value shares that | Safe in parts, but does nothing when all variants have the same two values. |
| **The first of each group, which is a listing's least value** | Taken. The first groups of a catalogue are among the first of its partitions, so it needs no further round. |

A partition reads on with the groups that it has left out. An ordinary exclusion would also drop a listing that has such a value beside a lesser one, and the result would depend on the rounds.
So there is a condition on the least value, `LeastKeywords`, which is used only where some segment has several. Reading on with no exclusion was our first plan. But a category's page, whose listings all start with "Home", would then read every match.

## `spread`

Each place gets the earliest hit whose seller has room, however far down. `FurtherHits` asks the source for the next matches without the sellers that the page can take no more of.
That is a `Lookahead`, which leaves the source's own place alone, since the rest of the page and `count_distinct` go on from there.

- **A page may span many runs.** To ask anew in each would take a round for each seller and run. Instead a seller is left out once it has given `max` hits for each of the page's runs, so one pass serves them all.
- **A product may have offers from two sellers.** If the large one is left out, the small one's offer looks like a new product. So each value is confirmed by asking for its first match. After 10,000 that fail, the search stops and the cap gives way. The exclusions are exact, so that count is the same in any layout.
- **A page may begin in the middle of a run.** Its cursor has only hashes of ids, and we meant to add the sellers. That is needless: a hit from far down comes before any other of its seller, so it can be counted when it is met.

Past `depth` places the cap still ends, since a cursor carries each hit that was moved.

## Tests

The oracle has each definition in its naive form. `RandomRankingsTest` and `SimilarSearchesTest` draw them together, with rules, in 1, 2, 3 and 16 partitions. 48 seeds of each, with 80 requests a round, passed at the first try.

## Costs

Both releases ran side by side, each with one partition and 143,978 variants of WANDS's products, with made-up sellers, bids and vectors of 32 dimensions. They took turns at 200 of its queries, under the preset, with pages of 24.
Each figure is the mean of the queries' best of seven times over HTTP, on three cores of a busy machine. That is one run, and partitions were not timed.

| µs for a page | 0.6.0 | now |
| --- | --- | --- |
| With 1,000 rules that do not apply | 467 | 463 |
| `distinct` | 1,070 | 1,065 |
| A formula that asks whether the rank exists | 554 | 592 |
| `distinct` with two slots | 1,442 | 1,476 |
| `distinct` with a boost of 20 candidates | 1,413 | 1,583 |
| `spread` by seller | 840 | 827 |
| `spread` by class of product, which few queries have many of | 745 | 839 |
| The same with `distinct` | 1,461 | 1,559 |
| `similar` | 1,443 | 1,437 |
| `similar` with `distinct` | 2,061 | 2,749 |
| `similar` with a filter and a facet that ignores it | 1,746 | 2,294 |

So only the searches that were wrong pay, and at most a third more. The preset's nDCG@10 on WANDS is 0.7618 in both, and 0.7619 with variants ([`wands_variants.py`](../experiments/wands_variants.py)).

# Cheaper candidates and slots

## The problem

A page with [a list of candidates](own-ranking.md#costs) cost up to twice one without, and the aim is 1.5 times. Each list was a second search under a narrower filter.
A profile gave it 340 of 937 µs for a boost of 50 brands. Of those, 137 went on matching the brands to ordinals in each segment, and most of the rest on reading the words' lists again.

All figures are from [`RankingCost`](../experiments/in-step/RankingCost.java), on an aged store of 4M of the `shop`'s listings, on a crowded machine. They are one thread's mean CPU time, over that of a page with no feature.
**They are not through HTTP, nor under updates, nor with partitions.** Each has 4,800 or more searches, and variants were drawn by lot within one process.

## What each change gained

| change | before and after | |
| --- | --- | --- |
| Look among the window first (`LeadingHits`). If enough of it passes the filter, or it has all the matches, there is no second search. | A common filter 1.54 to 1.19, slots 1.47 to 1.18, and 50 brands 1.74 to 1.43. A rare filter pays 0.03 more. | Kept |
| Each segment remembers 512 keywords' ordinals (`OrdinalCache`) | 50 brands 1.99 to 1.74 | Kept |
| Read only as many of a list as its slots can come to: 3 in place of 9 | By price 1.84 to 1.70, in two processes | Kept |
| Hash a map of values without sorting it, and build its filter in one pass | 50 brands 1.51 to 1.42, in two processes, so partly noise | Kept |
| [Let the grades lead](../experiments/candidates-hint.patch) when the window shows that many pass | 0.03, on top of the first | Dropped |
| [Sort by price among the search's own matches](../experiments/candidates-among-matches.patch), with the filter put to those | 1.73 to 1.70, and 1.71 if only when all are known | Dropped |

The benchmark sends the same 50 brands each time, which is the cache's best case. It goes by single values, so other lists gain as far as their values recur. A list of over 128 does not use it.

## Together

The same 90,000 searches gave answers with the same hash before and after. The first row's last figure is from a later run.

| times a page without it | before | after |
| --- | --- | --- |
| A boost of 50 brands, with 20 candidates | 2.07 | 1.51, then 1.42 |
| A boost of `stock` below 5, with 20 candidates | 1.48 | 1.19 |
| The same for one brand | 1.35 | 1.38 |
| The same for a narrow range of prices | 1.86 | **1.90** |
| Three slots | 1.47 | 1.16 |
| Three slots by price | 1.84 | **1.70** |

**Two still miss the aim,** and the narrow range is a case that we had not timed before. Both have to go through many more matches than the count does: one to find 20 that are rare, and one to find the dearest.

## A wrong guess

I took the second search's way of reading for the cost, since its filter made it grade all that passed. Once the window answered the common filters, that was worth next to nothing.

## Tests

No answer changes, so `RandomRankingsTest` is the check, in one partition and several. `OwnRankingTest.aListIsTheSame…` has lists that end at the window's edge and just past it.

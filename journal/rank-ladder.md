# Rank order across segments: a ladder of pivots

## The problem

A page is the first 20 matches in rank order, and facets cover the first 1,000. Both came from [one lazy merge](search-plan.md) of all
segments' matches, which compares ranks and then ids. On `market` popularity ties heavily, so most comparisons read two ids, each
two dependent cache misses. Reading was lazy too: one segment at a time, 32 candidates at first, so nothing overlapped.

On the machines that we measure on, a miss costs about 200 ns when the next load depends on it, and 10 to 13 ns when many overlap.
A line that is read in sequence costs 2 ns. So the aim was to make the work wide and the chains short.

## Options

| option | outcome |
| --- | --- |
| Pivots of rank alone | Prunes nothing where ranks tie. Not built. |
| A 64-bit key for each doc, of rank and the id's first bytes | Fails on ids with a long common start, and costs 8 bytes a listing. Not built. |
| Pivots sampled from all segments | Some 7,500 samples to sort, which is a stall of milliseconds, and new segments are still not represented. Not built. |
| **Pivots are listings of the largest segment, each 2% deeper than the last** | Chosen. Nothing is built or copied: a rung is a doc number. Where it falls in another segment is one search, made on first use and kept. |
| Order a page's hits by their rungs | Ten probes of a table for each hit, where its rank is one overlapped miss. Not built. |

`RankOrder` reads every part down to one rung, guessed from the lists' sizes, and goes deeper at the rate that it has seen. `Window`
then narrows, by interpolating between rungs, to about 16 matches around the last one wanted. Only those are compared. For a category
page that took 4.1 probes of the ladder, before the counts from the last round of reading were reused as the first.

If segments differ in rank, as when the rank is a time, one rung may hold whole segments. No part is then read past as many matches as
are wanted, and the window is split at matches in place of rungs. That case is tested, but was not timed.

An export still uses the lazy merge. It has no last match to aim at, and must yield after each batch.

## Stages across segments

In most segments the second list leaves a doc or two. Each later filter (a third word, the deletes, a price, each headline bit) then
waited for memory alone. `Sweep` sets such remnants aside, and takes all segments' through the next filter together, after a loop that
only loads. With under 40 docs in all it loads for several filters at once.

## What was measured

Builds were loaded into one JVM and took turns on one frozen snapshot of `market`: 4M listings in 26 segments, with answers compared.
The machine was shared and overloaded, so times are two or three times a quiet machine's, and only ratios count.

| change | mean µs, before and after | |
| --- | --- | --- |
| The ladder, the sweep and [range bitmaps](range-bitmaps.md) together: faceted searches, category pages | 304 to 239; 1,950 to 1,592 | kept |
| Read ids only for ties; load lists and bitmaps ahead; load for several filters | category pages 346 to 323, keywords 83 to 81 | kept |
| Without facets, take the count from the largest segment alone | 172 to 179 | lost |

The last was expected to win, since it touches one segment where the sweep touches twenty. But a candidate costs the same line of a
bitmap in any segment, and the page must visit them all anyway. It survives only where a count needs no listing at all: one dense list
or none, by popcount.

## How we know that it is right

`RepeatedSearchesTest` cuts at counts from 0 to 40,000 among segments that overlap in rank, tie and do not overlap, with ids that share
19 bytes. A planted fault in the split at matches fails it.

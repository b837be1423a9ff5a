# Sparing searches their worst scans

## The problem

The reference mix hides what else the API allows. `tessera-bench search --features` times some sixty kinds of request, drawn anew each
time, on an aged index. At the commit that added it, eleven kinds were taking 10 ms to 0.8 s at 4M listings, where the mix takes under 0.1 ms. The
causes were four:

- A numeric field had no index, so a narrow range with no word beside it read the whole column.
- A sort knew only the best thirty-second of a list. A filter or a cursor that started beyond that made it a scan.
- Every value of a filter was looked up in every segment, though most searches end after a thousand candidates.
- A facet fetched each value's bytes from the dictionary, since ordinals differ between segments.

## What was built

| change | commit | the other way |
| --- | --- | --- |
| **A value order**: a large segment's positions, sorted by the leading 17 bits of each numeric field | `8d581fe`, used from `e5fec7e` | An exact sort would take a merge more passes for wide values. The prototype had found one global order a poor way to sort words' matches, so prefixes are still tried first. |
| **A code for each keyword value**, the same in every segment: the value itself up to 7 bytes, else a hash | the same | Global ordinals, which Lucene's side of the benchmark has, would have to be rebuilt at every commit. Codes can collide, so the leading groups are counted again by their bytes. |
| **Sift first, and take a shortcut when sifting has cost as much** (`Impatient`) | `e5fec7e` | Choosing up front needs the sizes of the lists, and finding those out is the cost to be avoided. |
| Bitmaps ANDed in vectors and in longer steps; a sort by stock scans the segments side by side | `887d583` | |
| **An index of the patches by value**, which searches build from the journal | `6ca2dee`, `f2387f3` | Widening the range by the drift, which remains for sorts. |
| A facet of up to 32 values keeps its counts by ordinal | `bf9fe14` | The second pass over the matches, which one value of 8 bytes ("refurbished") was enough to cause. |

The other ways in the first three rows were reasoned about, not built. The codes have since [given way to ids](facet-ids.md).

## Figures

Mean µs at 4M listings in 24 segments, one run of each commit on a busy AMD EPYC. Differences under about a half are noise.

| request | `d3ad918` | `e5fec7e` | `887d583` | `bf9fe14` |
| --- | --- | --- | --- | --- |
| 5,000 sellers | 34,378 | 343 | 263 | 400 |
| a word, exclude 5,000 sellers | 27,220 | 306 | 298 | 427 |
| 100 sellers | 1,567 | 167 | 353 | 403 |
| 10 categories | 142 | 80 | 196 | 250 |
| 10 categories, by price | 2,599 | 526 | 468 | 586 |
| one time | 11,657 | 132 | 141 | 221 |
| price >= 5,000 | 14,634 | 122 | 108 | 174 |
| one price | 15,517 | 6,818 | 5,976 | 458 |
| one stock | 7,834 | 12,096 | 15,089 | 698 |
| price >= 200, by price | 22,243 | 781 | 804 | 908 |
| after 100,000 hits, `created:desc` | 16,389 | 95 | 94 | 111 |
| 6 of the commonest words | 842 | 723 | 164 | 195 |
| facet all by brand | 776,208 | 24,199 | 23,959 | 27,456 |
| facet all by condition | 40,810 | 46,279 | 46,592 | 18,644 |

Two things got worse. Filters on 10 to 100 values doubled at `887d583`, most likely because the count then began to read every segment and
not just the largest; that was not looked into. And the value order did nothing for one stock, whose patches leap across the whole range,
until patches had an index of their own.

## Open

A sort by price from the middle of the range still allows for the drift: 0.9 ms at 4M and 30 ms at 40M for `price >= 200`. The index of
patches should serve it as it serves ranges.

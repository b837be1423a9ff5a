# Facets that choose their ranges, and count products

## The problem

A price histogram took three requests: two sorted searches for the bounds, and one for the ranges. Two shirts in three sizes showed as "red (6)".

## Buckets

| option | verdict |
| --- | --- |
| Find the bounds first, and then count ranges | Two passes, and one more round across partitions. Not built. |
| Send every distinct value | Unbounded with `"count_up_to": "all"`. Not built. |
| Count in 512 cells as wide as a power of ten, and widen them when a value does not fit | Chosen: one pass, 4 kB, and partitions add up. |

It works because widths are round. A width of 1, 2 or 5 times 10^j with at most 100 buckets spans at most 500 cells of 10^j. So no partition's cells
are ever wider than 10^j, and each lies in one bucket. Floats have no least cell and months no fixed width, so `number` and `time` still need `ranges`.

## Distinct counts

A product's variants lie in any partitions, so counts cannot be added. A partition sends its pairs of a value and a group instead. Those grow with
the matches counted, hence the limit of 10,000 on `count_up_to`. A sketch would lift it, but its counts would not be exact.

## Prefixes

A prefix could be a range of ordinals, as an attribute is. But each segment's caches are keyed by such ranges, and shoppers would make a new one with
every branch of a tree. So all values are counted as before, and the prefix only chooses among those that were met.

## Cost

Measured as in [words by field](words-by-field.md), in microseconds a search.

| | plain | shopper |
| --- | --- | --- |
| Without | 243, 254, 233 | 458, 681, 366 |
| 20 buckets | 316, 353, 243 | 458, 506, 490 |
| Distinct sellers | 270, 309, 301 | 402, 443, 575 |
| And a facet that counts them | 898, 859, 766 | 1,031, 1,271, 1,354 |

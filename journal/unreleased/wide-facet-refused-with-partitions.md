# Partitions refused facets that one index answers

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

**How it showed.** Each of P partitions could send 64 MiB / P of counts, and got `too_large` past that. Reading the code gave five ways to get there:

- very many equally common values, so that no list of leaders proves the first ten;
- many facets in one search, each small;
- the pairs of a facet with `distinct`;
- the values of the doubtful matches around a large `count_up_to`;
- matches that crowd one partition, so that over a million are doubtful. This had a refusal of its own.

Reading found no other `too_large` that only partitions give. A search with `distinct` sends all of each hit's values of that field, so with very many long ones it could get `overloaded` where one index answers. That was not tried.

## Options

| option | verdict |
| --- | --- |
| A higher limit | The gatherer's heap would grow with P. |
| Ask for the candidates' exact counts, as TPUT does | With equal counts every value is a candidate. |
| Slices by a hash of the value | Needs a rule for splitting a slice that is still too large, and sellers choose the values. |
| **Pages in the order of the values' bytes** | Each partition sends what fits. The page ends where the shortest does, so every round makes progress. |

## Fix

A partition now says that its counts are too wide, and the gatherer counts that group in pieces once the rest of the answer is in. Other searches send two more bytes.

1. **The cut.** Each partition names the matches at 16 places of its doubtful range. Their order narrows all ranges, until each share is exact. One probe a round, as in a binary search, was dropped on paper: near the answer it halves only one partition's range.
2. **Runs of facets**, halved while too wide and doubled after each success.
3. **Pages of one facet**, of which only the best values are kept.

The replies of these rounds are dropped at once, and the heap's pool is told.

**Cost.** A partition keeps nothing between asks, so it counts again for each page: about 2P times at worst, when every partition has all of 2M values. The search's deadline bounds that.

**Tests.** `PartitionedReadsTest.countsThatFitNoReplyComeInPieces` compares 120 searches with one index, byte for byte, with replies of 8 KiB, four divisions of the listings, and aborts.
`GatherHeapIT` sends 12 MB of tags from each partition through heaps of 512 MiB. `GatheredFacetsTest` used to require the refusal, and now requires the answer and the bound.

# The search plan

The plan as it was first built. What was changed later, and measured on an aged index beside Lucene, is in
[the profile of a search](search-profile.md) and [the worst scans](worst-scans.md). Pages and facets have since left the lazy merge for
[a ladder of pivots](rank-ladder.md), and terms are [found in another way](term-look-up.md).

## The problem

A search must give the same hits, total and facets however the listings are divided among segments,
and it should stop as soon as those are settled. The prototype of the segment format did both, with
two shortcuts that a real index lacks: a global rank for every listing and global facet ordinals. Its
plan also rested on them. A table of "fences" turned a rank threshold into a position in each segment,
and its page was 20 packed longs. It had no cursors, lists of values, exclusions or absent fields.

Without global ranks, two listings in different segments compare by rank value and then by id. A
catalogue with no `popularity` at all ties everywhere, so a threshold on the rank value alone prunes
nothing there.

## Rank order across segments: one lazy merge

These options were reasoned about; only the last was built.

| option | why not, or why |
| --- | --- |
| Each segment collects its own page and count | The prototype measured this: 77 µs against 54 for a shared threshold, at 4M listings in 25 segments. |
| A shared top-k, with its worst hit turned into a position in each segment | A binary search for each segment, through ids when ranks tie. Facets and exports would each need another mechanism. |
| Rounds that raise a pivot until enough matches lie before it | The same binary searches, in every round. |
| A merge in which a segment waits under its next match, or else under the first position it has not examined | Chosen. No segment is read until it is at the front, so the threshold is implicit and ties need no special case. |

`RankMerge` then served three needs: a page is its first 20 (once for each tier), the facets' cut-off
is where each segment stands after 1,000, and an export is all of it. One step reads at most one
batch, which is what lets an export yield when nothing matches. The fear was its cost for each match
in the facets' cut-off. That came to 2% of all search time, or about 20 µs of a faceted search.

## Passes over remembered matches

The prototype interleaves counting, the first tier and the second through shared state. Here each
is a plain loop over `Matches.read`, which remembers a segment's first 16,384 matches and recomputes
any later ones. The lists are intersected once for a shopper's search, and `count_up_to: "all"` holds
nothing for each match. The count goes first. It began by taking its thousand from the largest segment,
since it need not be in any order; but the page and the facets then read the other segments again.
Now it takes a like share of each (`Strata.survey`), so that one reading serves all three.

## Sorts

A segment offers the matches in the value-ordered prefix of its rarest list, and is settled once the
prefix passes the page's worst hit. If the prefix runs out, a scan follows, and it must not offer the
same listings again. The last prefix entry does that job, as a floor, which is also how a cursor is
applied: one comparison serves both.

The weak case is a filter that removes the best end of the sort field. `price >= 200` by `price:asc`
with no words scans the whole index: 7 ms at 2M listings, against 13 µs without the filter. A full
value order for each segment would fix it, at a cost in bytes and merge time. It was [built later](worst-scans.md).

## Where the time went

The first measurement, at 2M listings, was 38 µs a search in one segment and 103 µs in 20 with a tenth
deleted. The profile put 37% of the latter in term look-ups, more than intersecting took. A look-up
is a chain of dependent cache misses (hash bucket, place, block start, block), done once for each
word in each segment.

The machine was shared, and one build gave 74 and 102 µs in successive runs. So the variants below
were loaded into one JVM and took turns, 1,000 reads at a time. Mean µs, 20 segments; the first two
rows are from one such run and the rest from another.

| variant | all | keywords | faceted | browse |
| --- | --- | --- | --- | --- |
| words in the order typed | 86.5 | 66.5 | 188 | 145 |
| rarest word first, judged in the largest segment | 82.2 | 62.3 | 180 | 144 |
| the same, in the second run | 83.0 | 62.6 | 186 | 144 |
| and each link of a look-up taken for all remaining segments at once | 66.3 | 46.2 | 162 | 139 |
| all terms prefetched in all segments, words in the order typed | 67.9 | 48.5 | 167 | 132 |
| **and facet values and stored listings prefetched** | **62.5** | **45.9** | **138** | **122** |
| and the head of each list prefetched | 62.3 | 45.0 | 138 | 125 |

The first guess was wrong: asking for the rarest word first, to rule small segments out sooner, saved
only 5%. Overlapping the misses saved 20%, and prefetching every term blindly was within 3% of the
careful version with a simpler planner, so the ordering went. Prefetching the lists' heads, which the
prototype does, gave nothing.

Twenty segments still cost about three times one. After the change the profile is flat: look-ups 30%,
counting 26%, the page 14%, facets 9%.

## Requests outside the workload

The filters and facets here have [since been redone](worst-scans.md). Timing odd requests (best of many repeats, so with warm caches) showed:

- Four very common words took 136 µs, since the first tier was found by listing matches and then
  testing each. ANDing the headline bitmaps instead took 71 µs; six words went from 651 to 405.
- 5,000 sellers in a filter took 45 to 56 ms. Each value was being looked up twice in each of 20
  segments, for its list and for its ordinal. Looking up only what is used gave 34 ms, less than the
  half hoped for, and an exclusion barely moved (41 to 38 ms).
- A facet over all 1.8M matches takes 15 ms for `condition` and 530 ms for `brand`. Values are tallied
  by their bytes, fetched once for each distinct ordinal in a batch. Counters indexed by ordinal would
  be quicker there, but take memory in proportion to a segment's values on every faceted search.
- An export produces about 2M whole listings a second on one thread.

## How we know that it is right

Random requests are compared with the oracle over random histories of segments, with every page and
every stretch of an export taken from a differently merged view, and over 70,000 listings with spread
ranks and with all ranks tied. Those tests passed at their first run, which says little about them, so
twelve faults were planted in the plan, one at a time. The oracle tests caught eleven, and four of
those only at the large size. The twelfth, a bitmap read that ignores its upper bound, shows only when
facets stop beyond the remembered matches; it now has a test of its own.

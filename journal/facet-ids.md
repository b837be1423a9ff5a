# Counting facets by ids, rows and kept counts

## The problem

A third of the `market` workload's searches ask for two facets, and facets were a third of the engine's time. Each segment numbers its
keyword values in its own way, so every match cost a column read, a read of the value's 8-byte code and a hash-table update. The
leaders were then told apart by a second pass through the dictionary. An exact facet listed its matches once for the total and once
more for each facet. Global ordinals had been [ruled out](worst-scans.md) because they would have to be rebuilt at every commit.

## What was built

1. **Ids that are not sorted.** Global ordinals need rebuilding only because they are in order. `ValueTable` gives a value the next free
   id when a facet first meets it, and keeps its first 8 bytes for ties. `OrdinalMap` remembers a segment's ordinals' ids, starting
   from zeroed memory, so a new segment costs only the values that are counted in it. All fields share one range of ids, and so one
   array of counters for each thread, however many fields there are. A full table is replaced by an empty one, which is how values
   that have left the catalogue go.
2. **Rows.** With ids, nearly all that remained was cache misses: the column, its entries if it has several values, and the map. `Rows`
   holds the ids of the fields that are most asked for in up to 24 bytes a listing. A segment gets them once facets have counted a
   quarter as many docs as it has, and each search writes 512 more.
3. **Kept counts.** No layout makes a scan of a million scattered matches take 5 ms, since each is a cache line of its own. So a large
   segment's counts are kept, by its own ordinals, with the places in the journals that they reflect. `Recount` takes back each
   changed doc that matched then and counts it if it matches now. That needs no knowledge of the query, serves price ranges as well as
   keywords, and works backwards for an old snapshot.
4. **One pass** gives the total and every facet that covers the same matches.
5. **A few values are filtered through their lists** (`AnyOf`), found for all segments at once. They lead the plan if they are the
   rarest, and are a bitmap if they are common. Only more than 8 values read the column.

## Figures

All are thread CPU time on 4 cores of an AMD EPYC at a load of 50 to 100, one run each unless two are given. Trust only large ratios.

Each step against the one before, on `market` at 4M:

| | before | after |
| --- | --- | --- |
| Rows: µs in the counting of a search with two facets, from a profile; 7 segments, no writes | 27 | 16 |
| Lists in place of the column: µs a search that filters by 2 to 5 values | 164, 213 | 117, 158 |
| The same, a search that excludes up to 5 | 173, 175 | 131, 152 |
| The same, an exact count of two conditions that 70% of the listings have | 35,000, 36,000 | 650, 570 |

The codes against all of it, at 3M under 30,000 updates a second. The rest of the executor also improved in between: the same
searches without their facets got 1.6 to 2 times quicker. The rows from "everything" on were sent ten times a second.

| mean µs | codes | now |
| --- | --- | --- |
| What its two facets add to a search | 66 | 39 |
| What its facet adds to an exact count | 322 | 101 |
| A category's sidebar: exact, four facets, one ignoring its filter, five price ranges | 4,400 | 450 |
| Everything, by brand | 57,000 | 3,200 |
| Everything, by condition | 19,000 | 1,000 |
| All in stock, by category | 58,000 | 3,800 |
| A category of 121,000, two facets | 4,300 | 840 |
| The same, never asked before | 4,600 | 3,600 |
| A condition of some 850,000, two facets | 43,000 | 4,100 |
| The same, never asked before | 50,000 | 12,900 |

The means with kept counts include the scans that follow a merge, of up to 65 ms. None of this was run at 40M.

## What got worse

Where no map remembers, each distinct value costs a read of the dictionary and a look into the table, and a code was cheaper. Here
are µs a search for one facet over 1,000 matches, in 12 segments of 250,000:

| | codes | ids, one value at a time | ids, 64 at a time |
| --- | --- | --- | --- |
| 3M distinct values, more than the table holds | 129 | 670 | 460 |
| 20,000 values, segments read through the block cache | 99 | 790 | 390 |

Both are bounded, at about half a microsecond a match, so we did not keep the codes and their second pass beside the ids. Format 5
leaves them out, which saved 7% of those segments. Blocks in the cache are verified, so a map for segments that are not loaded would
be sound. It needs an identity that outlasts one reader, and is the thing to build if such nodes facet much.

## Options that were not built

| option | why not |
| --- | --- |
| A column of ids for each field | Spares the map, but is still a miss for each facet. |
| Filling a doc's row when it is first counted | One search would touch dozens of new huge pages, each of which must be zeroed. |
| Filtering through the ids | A filter's values would have to enter the table, and any client could then fill it. |
| Popcounts of dense lists for a field of few values | Kept counts cover that case and the others. |

## Wrong guesses

- We expected rows to save a microsecond or two, and left them for last. The profile showed two thirds of the time in the three
  reads that they replace.
- Excluding through `Postings.remove` was the top of the profile, since only `keep` has the vector probe's quick way past a miss.
  `AnyOf` now finds the members and drops those, and reads a list through where it is much rarer than the candidates.

## Checks

`FacetsTest` counts snapshots in a random order, replaces a small table under four threads, outruns a map's tags and cancels at every
checkpoint. It failed for each of three planted faults: rows that hide a doc's extra values, rows read for the wrong table, and a
doc that was both patched and deleted being recounted twice.
The oracle's tests failed for two planted in the filters: a list read one doc short, and two ordinals that share a slot.

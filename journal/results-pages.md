# One hit for each seller, several sort keys, and offsets

A marketplace's results page needs one hit for each product or seller, "in stock first, then cheapest", and numbered pages. The
collectors each knew one key and one page, and they are most of what makes a search fast. The question was how to add these without
a second executor, and without a cursor that a node has to remember.

Times are the CPU of one thread in process, on `market` at 4M with one change: a single seller has half of all listings and every
one under 10.00. The machine was busy, and a plain search for one word took 36 µs in the same run.

## Layers that ask for less

Each feature is a `Sequence` on top of another. It asks the inner one for the next so many hits, if need be of a *narrower query*.
That query goes through the planner as a shopper's filter would, so it gets the same lists, bitmaps and value indexes. The other way
was to pass each collector a test of single docs. That was not built, since a test cannot skip: the large seller's two million
listings would be read one by one, where an exclusion passes over 64 at a time.

## Several keys

A comparator of several keys in the collectors would have ended their early stop, which needs to know that nothing left can beat the
page. With `stock:asc` first, the boundary is a tie of hundreds of thousands. So the first key is collected alone, with 32 hits to
spare. Ties that end within those are sorted in memory. The last tie becomes a search of its own, `stock = 0` sorted by the next key.

| search | µs |
| --- | --- |
| A word, by `price:asc` alone | 250 |
| A word, by `stock:asc`, `price:asc` | 382 |
| A word, by `stock:asc`, `best_match` | 227 |
| All listings, by `stock:asc`, `price:asc` | 579 |
| All listings, by `price:asc`, `created:desc` | 1,338 |

The guess was that a key of few values would be the slow case. It is the reverse: prices end in .99, so each is a tie of thousands that
is still too rare to be met soon in the order of the next key.

`best_match` can only be the last key, because no filter selects the listings of one grade.

## Distinct

A later page must know which sellers the earlier ones showed. Three ways were weighed, and only the last was built.

| way | cost of a page | why not |
| --- | --- | --- |
| Put the sellers in the cursor | Least | The cursor grows without bound, and must fit in a URL. |
| Ask, for each candidate's seller, whether it has a match before the cursor | A search for each candidate | Deep down nearly every candidate is a repeat. It also needs one value for each listing. |
| Go through the sequence from its start | Grows with depth | |

Going from the start works over any order, scored and pinned ones too, and gives a listing with several values a plain meaning. Once
it has passed over three listings for each value shown, the values become an exclusion.

| search, with `distinct` | µs |
| --- | --- |
| A word, by seller | 85 |
| Its fifth page | 156 |
| All in stock, 50th page | 1,365 |
| All in stock, by `condition`, which has three values and so never fills a page | 122 |
| A word, cheapest first, by seller | 1,217 |
| All in stock, cheapest first, where one seller has all the cheapest | 7,014 |
| All in stock, at offset 10,000 | 19,926 |

The last two are left as they are. In the first, the walk in order of price must pass every listing of that seller.

`total` still counts matches, as facets do, so that a facet's count stays what ticking it gives. Counting the groups costs as much as
paging through them, so it has to be asked for.

## Offset

It collects `offset + limit` hits and drops the first. In rank order 10,000 took 1.4 ms. By price it took 21 ms, which was a surprise.
Four fifths of that was the heap: the hits tie on price, so each comparison read two ranks and often two ids from memory. Reading each
once, filling the heap in one step and sorting at the end brought it to 5.4 ms. The plain search beside it went from 67 to 39 µs
between those two runs, so the gain is about 2.3 times, not 4.

# A search across partitions

## The problem

An answer must be the same bytes for any number of partitions, and 400M listings are 16 of them. Three things in a search depend on the whole catalogue:

- **What matches.** Typos count only if fewer than ten listings match exactly. Further typos are tried for a word that no listing has. Linking words, and the words of `most`, are given up by counts too.
  The research's spike let each partition decide, and spoilt 1.5% of pages. Deciding at the gatherer took it up to three rounds, with the decisions written twice.
- **What is on the page.** Pins, `distinct` and the window of relevance work on the merged order, and a score has a part that compares its rank with the window's.
- **What the facets cover:** the first 1,000 matches in rank order, wherever they lie.

`Searcher.answer` counted, paged and wrote JSON in one go, so there was nothing to merge.

## The design

| | how |
| --- | --- |
| What matches | Every such decision turned out to be a question "are there at least n of these?". `MatchTiers` puts them to a `Census`. One index just counts. A partition counts its own, *assumes* an answer, searches on, and reports both. The gatherer sums the counts and asks again only those that assumed wrongly. It does not know what any answer decides. |
| The page | `Pager` runs over a `HitSource`: one index, or the partitions' merged hits. The merged source throws where the order is not known yet, and the same `Pager` goes on after the next round. |
| Shares | A partition is asked for its mean share plus 3.3 deviations and 2: 7 of 20 hits, or 90 of 1,000 matches. One that falls short is asked for more. |
| The facets' cut | A partition counts the first 35 of its matches, which very likely lie before the cut. It sends the next 55 with their ranks, ids and values. The gatherer finds the cut among those, and checks that it falls inside each partition's range. The doubtful range grows as the root of `count_up_to`. |
| Many values | A partition lists all its values if it has up to 512, and else its 64 commonest. The last count bounds the others. The gatherer asks for 16 times as many unless those bounds prove the first ten. The research had said that every value must be sent. |
| Listings | The likely hits come with their JSON and highlights in the first round. |

A `scope` would change only which matches `MatchTiers.deciding` counts. Further candidates for the window, or ids from a vector engine, would be further methods of `HitSource`, as pins are.

## What it costs

`experiments/GatherRounds.java` has 4.8M `market` listings in 16 partitions and in one index, each of 7 segments, with no writes. It compares every answer, and none differed.
One thread does all the work. Times are µs of thread CPU, with parsing and without a network, in single runs on 4 cores of a crowded 32-core EPYC. These are of `00b980d1`, with `-DsampledWhole=0`:

| class | one index | gatherer | each partition | searches with a second round | KB in all replies |
| --- | --- | --- | --- | --- | --- |
| All of `market` (31,533 pages) | 234 | 89 | 70 | 2.7% | 13 |
| Faceted | 177 | 89 | 51 | 0.4% | 8 |
| Category, 48 hits | 346 | 202 | 94 | 0.4% | 48 |
| Typing | 537 | 102 | 164 | 15.6% | 14 |
| Faceted, with `"preset": "shopper"` | 3,030 | 557 | 596 | 43%; 2.5% a third | 66 |
| The same with highlights | 3,540 | 586 | 742 | 42%; 4% a third | 82 |
| Its second page | 3,597 | 644 | 616 | 36%; 5% a third | 89 |

And these of `c05f62b8`, in a run whose whole mix took 222, 78 and 65:

| class | one index | gatherer | each partition | searches with a second round | KB in all replies |
| --- | --- | --- | --- | --- | --- |
| Keywords | 85 | 32 | 32 | 0.4% | 5 |
| Filtered | 105 | 34 | 36 | 0.4% | 4 |
| Sorted | 122 | 34 | 37 | 0.4% | 5 |
| Shop | 220 | 115 | 59 | 0 | 27 |
| Exact count | 420 | 90 | 77 | 0.6% | 10 |
| Paged: first page; second | 182; 254 | 91; 139 | 53; 74 | 0.2%; 0 | 19; 35 |

An ask has about 140 bytes. A `market` search makes 16.2 of them, and later rounds are 1.4% of its partitions' work, where the spike's were over a quarter, at a larger size.

**A sixteenth of the listings costs 30% of the whole, not 6%.** The counting and paging do divide. Finding words, guesses and typos in each segment's dictionary does not, and at 300,000 listings that is about half of the work.
Parsing the request again was 4%, so asks carry it as JSON, and there is no second format for queries.

One index is as fast as before. With `31477db5` and `c05f62b8` by turns in one JVM, four stretches of 25,000 searches took 385 and 371, 192 and 200, 153 and 153, and 118 and 119 µs, as the machine grew quieter.
Separate JVMs were too noisy to tell: 168, 172 and 146 before, and 173, 169 and 176 after.

## Designs that lost

All are in `00b980d1`, behind `-Ddesign`. Each run had its own noise, so a partition's time is given as a share of the one index's in that run.

| design | `market`: time | asks | more than one round | KB | shopper: time | asks | three rounds or more | KB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Chosen** | 29.9% | 16.2 | 2.7% | 13.1 | 19.4% | 19.3 | 4% | 75 |
| Send all 90 matches with their values, as the spike did. The three below do so too. | 30.3% | 16.2 | 2.7% | 14.2 | 19.3% | 19.3 | 4% | 85 |
| `count`: a partition in doubt sends only its count, and searches in the next round | 30.5% | 17.5 | 9.1% | 14.1 | 19.6% | 32.2 | 33% | 82 |
| `hopeful`: one match in a partition is taken for 16 in all | 30.1% | 16.2 | 5.6% | 14.1 | 19.6% | 21.2 | 64% | 86 |
| `fetch`: listings are fetched once the page is known | 32.1% | 22.0 | 92% | 7.3 | 19.5% | 30.2 | 40% | 55 |

- We expected assuming to waste CPU on typos that turn out not to count, and counting first to save it. The two are level, and each further ask also costs a message.
- `hopeful` is the unbiased guess, and was our first thought. But a shopper's long query usually has one match in all. Its partition then counts nothing further, and each later question waits a round for it.
- Sending 112 listings to show 20 looks wasteful, but a second ask must parse and plan again. Fetching apart halves the bytes, so it would win only on a slow network.
- We took finding a second cut to cost more than sampling 35 more matches. It did not.
- At first a later page by relevance came with no listings, and 92% of them took a further round. With the likeliest of the first four pages it is 36%.

`distinct` within each partition was rejected without being built. With several values to a listing it is wrong: what hides a listing in its partition may itself be hidden by another partition's.

## One large partition

`experiments/PartitionCost.java` loads every 32nd listing of the 400M catalogue into a real store, and times first rounds of that catalogue's searches.
That is 12.5M listings, **half a partition, with no writes and no dead listings**; we could spare no more disk. Each figure is the mean µs of 40,000 searches, at `c78f05c4`.

| segments | all | typing | exact count | faceted | keywords |
| --- | --- | --- | --- | --- | --- |
| 6 or 7, one with 77% of the bytes | 223, 189, 182; after a restart 222, 218, 177 | 475 to 634 | 426 to 726 | 103 to 134 | 67 to 85 |
| 14, none over an eighth, as on a small disk | 265, 305, 277, 250; 473 before those, while 58 were still merging | 664 to 855 | 554 to 762 | 153 to 186 | 97 to 120 |

So the target of 300 µs at 25M under writes is not shown, and is unlikely with segments of an eighth. Typing is 15% of the searches and two fifths of the time. Samples and listings for the gatherer are 7%.

The small segments cost about a third more, though the two stores did not run by turns. A merge takes up to a quarter of the limit on pinned bytes, which is half the free disk, or an eighth of the index if that is more.
We left that. With 14 GB of index on a disk of 24, retiring a quarter of it at once would pass the limit and end running exports. Segments of 6 GiB need 48 GiB free.

The first record of patches to a loaded partition faults in its tables' huge pages, on the loop. Alone, at 25M, that took 101 ms in a cold JVM and then 18, 17, 14 and 14. At 65M it took 849 and 32.
The slow one was probably the kernel compacting memory, which we did not confirm. It was [mended later](first-patches.md).

## Where partitions and one index differ

The gatherer holds all partitions' counts at once, so each may send its share of 64 MiB. An exact facet over millions of equally common values needs more, and is refused, where one index counts up to 2M values.
A facet with clear leaders is answered even past 2M values in all. So `HeapBudget.facetValues` did not have to rise for the 2M sellers of 400M listings.

The random differential tests passed at their first run. Reading found one fault that they had no case for. Under the first release's rules a facet that drops a filter gives up words by itself, and its questions had the same names as the search's.

# Common words with few matches

## The problem

A search that has fewer matches than its count must intersect its lists to the end, so its cost grows with the catalogue. At 4M a keyword
search of `market` reads 2,500 members of sorted lists, and makes 2,060 probes of those and 570 of bitmaps. Decoding and probing lists is
about a third of its time there, and over 40% at 17M. Three quarters of the probes are of a list under four times as long as the lead.

All times are from an overloaded machine, with variants taking turns. Only ratios count.

## A faster intersection

Nanoseconds for each of 1,000 docs of the lead, in a segment of 2M, in the cache, with 512-bit vectors (and 256-bit). The code is
[`experiments/ListProbes.java`](../experiments/ListProbes.java).

| the other list is longer by | 1.1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| **A directory entry and one vector compare, with a branch on a find** | 2.3 (2.7) | 2.0 (2.5) | 1.6 (2.5) | 1.6 (2.8) |
| The same with no branch | 4.1 (3.8) | 3.8 (3.7) | 2.9 (3.7) | 2.9 (4.5) |
| Merge in blocks: eight docs against a vector of the other list | 1.9 (1.7) | 2.2 (2.0) | 2.4 (3.1) | 3.8 (5.7) |
| Mark the lead in a table, and read the other list through it | 2.8 (2.0) | 3.2 (2.3) | 3.3 (3.4) | 5.9 (7.4) |

Probing a copy in a Java array, which has cheaper checks, was within the noise of the first row.
The merge wins only for lists of nearly one length, which would save about a tenth of the probing. The probe stays, and needs no galloping,
since the directory already skips. What did help a little was memory: the processor fetches ahead only after several misses, and a list
is a few KB. So a list that will be read through is now loaded first, a line at a time, for all segments at once.

## Two-level bitmaps

Not built. A bitmap has at least one doc in 32, and docs are in rank order, so they do not cluster. At that density 13% of the words are
empty, and one line in ten million. Emptiness appears only in an intersection, so that is where it is used: bitmaps are combined only until
about one doc in 1,024 is left, a vector compare finds the words that are not empty, and any further lists are probed.

## A cache of intersections

An entry is what the rarest lists of one segment have in common, as far as any search has read. It comes before deletes, patches and
ranges, so it is true for every snapshot. It has as few lists as leave one doc in 1,024, usually two, so that it serves every search that
has that pair. The first tier's narrower reading has entries of its own. A key is admitted when it is seen a second time.

| | without | with |
| --- | --- | --- |
| `reference`, 4M, after 400,000 searches | 38.9 µs | 37.8 |
| `market`, 4M, after 250,000 | 93.8 | 93.2 |
| `market`, 17M, after 330,000 | 75.6 | 75.6 |
| `market`, 4M, admitting at first sight | 57.8 | 56.7 |

We expected far more. A first estimate said that 47% of the cost repeats within 300,000 searches, but it weighed pairs by their rarer
word, and so mostly counted pairs of bitmaps, which reach their count early. Of pairs that are led by a sorted list, by weight, 5% had
been seen before in the first 250,000 searches, 15% by 750,000 and 21% by 1,250,000. `market` draws its words at random from titles.

So the cache costs nothing when little repeats, and gains what the traffic allows. That rises with the life of a segment, which is
minutes at 4M and should be hours at 400M. It was not measured there.

## At 40M listings

Ten times the listings made the mix 3.2 times as dear (123 and 394 µs), and a keyword search 3.4 times. In a profile of 320,000 searches at 40M, reading and testing
unions took about a fifth of the time, and probing sorted lists 16%. Both go by postings. Each idea below was bounded by that profile, or built.

| idea | outcome |
| --- | --- |
| Larger segments | Not built. The store had 20, of up to 11M. Finding terms and starts and planning, which go by segments, were 15% in all, and most of those segments are the young ones that would remain. |
| Two-level bitmaps | Not built. All reading of bitmaps was 1.1%. |
| Cached intersections | No gain that we could tell from noise at 4M, and at most 3% at 40M: see [performance](runs/performance-0.2.0.md#the-engine-alone). |
| **Gather the few docs that two long lists leave, before the later filters see them** | Kept (`Plan.readCandidates`). A union visits each of its lists for every batch. Typing with three words or more gained up to 13% at 40M, and all typing 3.5% at 4M. Plain searches, where we had hoped for a tenth, gained nothing. |
| Not intersect at all, through an index of word pairs | Not built: see [the first profile](search-profile.md#not-built). It is the only idea here that would change how the cost grows. |

## What is left

Nothing here makes the cost flat. The dearest searches at 17M, of 1 to 3 ms, appear to be those of three or more of the commonest words,
which read 2 MB for each bitmap.

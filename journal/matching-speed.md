# Making matching cheaper

## The problem

With [one kernel](page-executor.md) and [segment 6](segment-six.md), finding the matches was still 55% of a search on `shop` and half on `bazaar`: look-ups, opening lists, plans, the sieve, the grader and filters. The aim was a third of that.

**It is missed. Matching is 1.5 times as fast on `bazaar`, and 1.13 on `shop`.** Whole searches gain 1.22 and 1.06 times, with the same answers. On `shop` the gain needs repeated queries, and a new one with all its words is 9% slower.

## How it was measured

By [`InStep`](../experiments/in-step/InStep.java), on stores of 4M listings that stood still, and `shop` with the real shop's traffic. Each comparison is one run, and no answer differed in any.
The machine was an Ice Lake guest with AVX-512, at a load of 50 to 230 on 32 cores. Times moved by a third between runs, so **trust only the ratios within a run.** Its profiler's timer ticks every 4 ms, whatever is asked.
Nothing ran on a replica, where merges take away what is kept, nor without AVX-512, nor beyond 4M.

## What a word is

The profile showed only that the grader and the sieve were dear. Printing the unions showed why. These are lists' sizes in a segment of 1.6M docs of `bazaar`, with `A` for an intersection and `H` for one in the headline:

```
          exactly                    as a guess
matte     30431 29535                H[4] H[200]
gate      15291 3761 3936 4652       3936 4652 15291 3761 2609 A[10,17] A[10,302] H[2]
vertical  5090 1661                  A[2,495] A[2,495] A[1,1873] A[1,627]
```

- A stem's list mostly repeats the word's.
- A synonym's guesses repeat its exact lists.
- Most guesses are intersections with a tiny lead, and come to nothing. Yet every pass visited each, and they kept the level of guessed matches alive.

## What was built

**Settled forms.** `SettledForms` drops repeats, and works out the postings that each short or redundant form adds to the lists that stay. That *rest* is kept for each word and segment, so most words become one list and a few postings.
Short forms are settled at once. Long ones are tried by one in five of a word's later searches, since that costs what about five would gain. It does the work of the design's `stem rests` with no new section, and for synonyms and splits too. It replaces `PhraseCache`.
An earlier spike merged all of a word's lists, and took 3.7 GB. Leaving the long lists where they are is what makes it fit.

**The cache of matches, off the heap.** `MatchCache` is now a ring. Keys spell out the terms that the words resolve to, so searches with synonyms have it too, and a change of rules needs no care.
A level that is recalled opens no list. `PackedMatches` takes about two bytes a match, and `BestBeyond` keeps what a page has sought past a level's frontier.

**Bits for segments.** Each term, form and word knows which segments may have it, so most young segments are ruled out before anything is opened.

**`Quorum`** lists a large level by bitmaps alone, for counts and sorts that need no grade. Its gain was not timed.

| µs a search | `shop`, before | after | `bazaar`, before | after |
| --- | --- | --- | --- | --- |
| Settling | | 3 | 2 | 106 |
| The cache | 3 | 7 | 8 | 30 |
| Look-ups, and opening lists | 43 | 39 | 196 | 160 |
| Completions and typos | 30 | 25 | 56 | 57 |
| Sieve | 73 | 62 | 527 | 268 |
| Grader | 67 | 74 | 651 | 268 |
| Plans, levels and tiers | 71 | 85 | 199 | 206 |
| Plain lists, filters and deletes | 120 | 64 | 154 | 112 |
| **Matching** | **407** | **359** | **1,792** | **1,209** |
| The whole search | 729 | 686 | 2,867 | 2,349 |
| Its p99 | 3,203 | 3,054 | 13,103 | 11,574 |

"Before" is the same tree with just these changes taken out. `shop` had 20,000 searches after 55,000 others, and `bazaar` 8,000 after 22,000.

| whole searches, by their text | `shop`: share | before | after | `bazaar`: share | before | after |
| --- | --- | --- | --- | --- | --- | --- |
| New, with all its words | 16% | 866 | 945 | 34% | 3,042 | 2,669 |
| New, and gives up words | 7% | 1,815 | 1,839 | 10% | 5,533 | 4,772 |
| Seen, with all its words | 36% | 678 | 571 | 21% | 2,910 | 1,699 |
| Seen, and gives up words | 7% | 1,225 | 983 | 3% | 5,275 | 2,961 |

Those with one word, or that are being typed, are about level. So settling gives about 1.14 on new queries of `bazaar`, and the cache the rest.

## Each step

| step | `shop` | `bazaar` | outcome |
| --- | --- | --- | --- |
| Settling and one ring, with four or eight bytes a match | 1.01 | 1.07 | The ring of 128 MB turned in 8,000 searches. It pushed words out, and settling them again took 310 µs. |
| A ring for words, packed matches, a number in place of each key, and no long form at first sight | 1.06 | 1.19 | Built. These four were not timed apart. |
| Bringing in the lines of several steps of the sieve at once | 1.01, with caches off | Not run alone | Built in place of the loads of each step's ends. Within the noise. |
| Reading a bitmap's headline bits only for its members | Worse: 28 µs in place of 20 | | Dropped |
| Plain words take the old plan at first sight, and a level only after that | 1.02, not 1.06 | | Dropped. The second search pays in full, and the cache of pairs is left cold. |
| `BestBeyond`, no table for a few look-ups in `DocMarks`, and the first round's depth from the matches seen | 1.06 in all | 1.22 in all | Built. Searches with many matches had graded 2,600 to 3,700 to count 1,000. |
| [Probing the other lists](../experiments/in-step/probe-chain.patch) for a thin lead's members, in place of planes | 1.01 | 0.99 | Dropped. It wins for one list, and loses for a union of several. |
| A query of one word as a level too, so that it can be recalled | 0.95 on those queries | 0.97 | Dropped. Reading one union costs less than unpacking a level. |
| A filter's keywords looked up once for all plans, and settling that tests the other lists first | Not timed apart | Not timed apart | Built |
| Rests five times as long | | 1.00 | Dropped |
| Reading a level whole up to 2,000 matches, not 6,000 | 1.02, but 1.01 where it changes nothing | | Dropped, as within the noise |
| Hiding all segments under 4,096 docs | 1.09 | 1.07 | The bound for any work on young segments. Look-ups are a quarter to two fifths of it. |

## Why `shop` gains so little

- **With every query repeated, matching still takes 237 of 605 µs.** No part of that is over 30: plans, the test of stock, look-ups in young segments, unpacking. So no cache can give more than twice.
- 0.5.0 already kept the pairs of words and the near matches of searches without synonyms, which is all of `shop`. With those caches off, matching took 730 µs in place of 500.
- The kernel hardly seems to wait for memory. The same search twice in a row was only 8% quicker the second time, and loading ahead gave nothing. Of its 349 µs with caches off, 85 follow the postings, 70 the probes, and the rest is spread over visits, planes and intersections.

## Plain searches

They gain nothing. `market` at 2M listings is at 0.99, and `shop`'s queries without typos, facets or scores at 1.04. Matching is 218 of `market`'s 347 µs, in no part over 55.
Its searches that are being typed are a sixth of the mix and two fifths of the time. A third of theirs goes on finding completions and typos in each segment, which are not settled.

## Not built

- **The depth in rank.** At 4M only 15% of `shop`'s searches give up words, and the cache has half of those, so it would save some 5%. It is still the only known bound at 100M. It needs a rank in the logged configuration that the primary sets from all partitions.
- Literal searches keep their own plans, which were quicker than the kernel for new queries.
- A form of over 131,072 postings, or a bitmap, is never settled. In segments of 16M docs that leaves out more words, and merges should then write the rests.

## Tests

`KeptMatchesTest` repeats searches with stems, splits, typos and changing synonyms beside the oracle, in segments that are large enough to be kept. It failed for both of the faults that we planted, in a key and in a rest. `SieveTest` compares rests and quorums with sets of bits, and `MatchCacheTest` has readers race writers round a small ring.
Most of the oracle's catalogues are too small for the cache, so some of its tests were also run once with every segment kept.

## Wrong guesses

- I took the kernel to be bound by misses at the start of each list. Loading ahead gave nothing, so it is probably bound by instructions.
- I expected vector probes to beat reading for every pair of lists. Sorting a union's docs and probing each of its lists took the gain back.

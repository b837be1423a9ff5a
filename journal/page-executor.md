# One executor for a results page

## The problem

A replica of 0.5.0 answers 669 pages a second for each core on a real shop's traffic, and 174 on [`bazaar`](bazaar-workload.md). The aim is 2.5 times that.
At 400M listings [a page costs 2.2 ms in each partition](where-the-time-goes.md), and a quarter of the pages take 71% of the CPU. So the cost must also stop following a partition's size.

*Since this was written, the kernel and most of the pieces have landed: see [matching](matching-speed.md), [the window](window-and-scores.md), [text](text-at-search-time.md) and [the replica](replica-tail.md). They gained far less than the aims below.*

**Only the core is built, in the three commits up to `6710ba9f`, which the history keeps and the tree lacks (called the branch `executor` below): one kernel for exact and near matches, and one look-up for each term.** The kernel gives the same answers, and is 1.03 times as fast on `shop` and 1.19 on `bazaar`.
The rest is a design. On paper it reaches the aim on `bazaar`, and about 2.1 times on `shop`. It bounds the searches that give up words, and **not** those that match all their words.

The core has since landed. [What followed for matching](matching-speed.md) has its own entry.

## How it was measured

`tessera-bench aged --keep` made a store of 4M listings for each workload, and was stopped under 60,000 updates a second. `shop` has 21 segments with 4.7M docs, and `bazaar` 24 with 4.5M.
[`InStep`](../experiments/in-step/InStep.java) opens a copy for each build in one JVM. One thread gives them the same searches in turns of 100, and compares every answer and cursor.
Times are thread CPU from a request's bytes to the answer's, with no HTTP and no replay. "Before" is `a4d6f530`, which has [the cheaper page](cheaper-pages.md).

The machine was a Zen 3 guest with AVX2 and no AVX-512, at a load of 100 to 200 on 32 cores. **Trust the ratios and the counts.** Each comparison is one run, of 3,000 to 10,000 searches after at most 20,000 others.
So the caches were colder than a replica's. The segments stood still, which flatters the young ones. Nothing ran at 16M, where `bazaar` takes 18 GB of disk, nor on a real replica, nor beside 0.5.0.

## The profile

| µs a search | `shop`, before | with the kernel | `bazaar`, before | with the kernel |
| --- | --- | --- | --- | --- |
| Matching | 462 | 446 | 1,512 | 1,041 |
| Look-ups | 46 | 38 | 212 | 210 |
| Opening lists, and plans | 70 | 70 | 153 | 145 |
| Synonyms, guesses and typos, as text | 23 | 19 | 295 | 256 |
| Scoring: reading stored headlines | 98 | 99 | 392 | 355 |
| Scoring: the rest | 89 | 83 | 105 | 100 |
| Highlights and suggestions | 27 | 24 | 287 | 274 |
| Phrases in quotes | 0 | 0 | 169 | 176 |
| Facets | 65 | 66 | 209 | 219 |
| Rank order, sorts and `distinct` | 110 | 118 | 135 | 113 |
| Filters and deletes | 44 | 41 | 40 | 38 |
| Parsing, hits and the rest | 110 | 104 | 251 | 243 |
| **All** | **1,144** | **1,108** | **3,759** | **3,171** |
| p50; p99 | 904; 4,734 | 872; 4,566 | 2,615; 19,621 | 2,347; 12,955 |
| KB allocated | 320 | 328 | 904 | 834 |

These searches had not been used while the kernel was tuned. None of 30,000 and 14,000 answers differed.

**The two workloads are hard in different ways.** At 4M the costliest quarter takes 53% of the CPU on `shop` and 57% on `bazaar`.

- On `shop`, 91% of that quarter give up words, as do 56% of all its searches. Proving that a level has too few matches takes a pass over everything.
- On `bazaar` only 25% do, but 79% have three words or more, and 25% have highlights. With stems and synonyms a word is no longer one list. It is a union, with intersections of unions inside it.
  The old unions probed those for every candidate, through a Bloom filter and a hash set, and then read everything again for the guessed matches.
- Three tenths of `bazaar` is work on text at search time: headlines for scores, titles for highlights, phrases, and the synonym rules, which were asked three times for each search.
  A phrase in quotes reads each candidate's stored text. One search in 400 has one, and the worst took 158 ms.

## What grows

[Counters](../experiments/in-step/count_work.py) in the old build, over 6,000 searches. The smaller sizes are one or two segments of the same store.

| for each search | `shop`, 1.1M docs | 3.3M | 4.7M | `bazaar`, 0.5M | 2.2M | 4.5M |
| --- | --- | --- | --- | --- | --- | --- |
| Segments | 2 | 1 | 21 | 1 | 1 | 24 |
| Postings read | 15,300 | 32,200 | 45,400 | 30,700 | 90,900 | 162,300 |
| Probes of sorted lists | 2,900 | 6,600 | 8,700 | 8,200 | 30,200 | 48,700 |
| Probes of bitmaps | 1,200 | 1,900 | 2,300 | 5,600 | 15,100 | 27,100 |
| Lines of bitmaps | 1,070 | 2,320 | 3,190 | 1,060 | 2,750 | 4,750 |
| Visits to sorted lists | 137 | 284 | 444 | 427 | 850 | 1,683 |
| Look-ups that missed the cache | 199 | 82 | 373 | 67 | 218 | 1,292 |
| Listings scored; from stored text | 150; 76 | 145; 90 | 142; 95 | 87; 37 | 88; 55 | 85; 58 |

Only matching grows, and as the size to the power of about 0.74 on both. A larger catalogue fills some pages sooner, and the others read it all.
That is a fit to three points, the last with more segments. By it, matching is three times as much at 16.7M, and eleven times at 100M, where it would be some 85% of either workload.
Look-ups follow the number of segments, though their counts here include learning each store's vocabulary.

## The roofline

An earlier spike measured 0.9 ns to set a posting, 3 to probe a sorted list, 0.9 to probe a bitmap, 3.4 for a line in sequence and 18 for an overlapped miss. That was on a faster and quieter machine.

| µs | `shop` | `bazaar` |
| --- | --- | --- |
| Postings, with their lines | 46 | 163 |
| Probes | 28 | 170 |
| Bitmaps | 11 | 16 |
| Two misses for each visit to a list | 16 | 61 |
| One miss for each look-up | 7 | 23 |
| Two lines for each score, one for each of 1,000 facet rows, and ten for each of 30 hits | 29 | 26 |
| Parsing and writing, assumed | 30 | 50 |
| **The floor for today's work** | **170** | **510** |

Both are seven times above their floors, of which this machine may explain two. Matching is 60% of one floor and 80% of the other. So a tighter loop cannot reach the aim alone: there must be less to read.

## The options

Spikes ran in step with the kernel. The others are [counts](../experiments/in-step/bounds.py) over 60,000 listings and 150,000 searches, weighed by what each search's two rarest lists cost to read.

| option | `shop` | `bazaar` | verdict |
| --- | --- | --- | --- |
| **One kernel for all levels** | 1.03 times | 1.19 | Built |
| Words are given up only in the first quarter by rank | 1.27, and 1.41 where words are given up; 55% of answers change | 1.06 and 1.31; 11% change | The only option that bounds those searches. It needs a rule that keeps known products. |
| A listing that lacks a word must have the rest in its headline | 1.01; 55% change | Not run | No. It only gives up more words. |
| Guesses count only under 100 exact matches | Not run | 1.03, and 1.11 where all words match; 7% change | No. Counting to 100 first cost most of it, and it [loses hits](bugs/joined-words-lose-hits.md). |
| One view of the young segments, at no cost: those under 30,000 were hidden | At most 1.09 | At most 1.07 | No. Cheaper look-ups get part of that. |
| Each word's forms merged into one list and kept, on the old kernel | Not run | 1.04 with the merging, and about 1.3 without; 3.7 GB after 28,000 searches | Not as a cache. Let merges write what stems need. |
| Lists of headlines alone | They hold 29% of the postings read | 48% | No. Only the page's second pass would gain, which is 5% of `shop` and less of `bazaar`. |
| Lists for all pairs of words that 1 listing in 2,000 has | 548 postings a listing, against 43 today | 956, against 42 | No |
| The same, in headlines alone | 29 | 89 | No. They cannot count the matches. |
| Keeping the pairs that searches have used | 42% of the cost has a pair seen before, and 11% among new texts | 62% and 38% | Yes, as part of the cache of matches |
| A bit for each block of 64 docs, to skip a list's blocks | 20% of the postings would still be read | 38% | Not now. A sorted list cannot skip so few members for less than it reads them, and blocks of 512 leave 49% and 76%. |

**No exact method that we found stops the growth.** Rank order scatters each topic over the segment, so a rare meeting of common words has to be sought everywhere.
Only a definition that bounds the depth does, and a cache where texts repeat.

## The kernel

`Sieve` lists the docs that may have enough words, `Grader` grades them with one visit to each list, and each `Level` takes its own from that pass. A level is a clause of an ordinary plan.
So scopes, filters, cursors, sorts, exports and partitions needed no change, and a narrow filter still leads.

- **One pass serves all.** Exact matches, their two tiers and the guessed ones come from the same read. Facets that ignore a filter, and the counts that decide, reuse it.
- **The sieve may let through too much.** It reads only the rarest words, takes an intersection for its rarest part, and takes on another word when too many docs get through.
- **A thin list touches only its own bits.** The old kernel passed over a whole bitmap for each word, which cost more than the postings did.
- It uses plain loops, and lists as segments already have them. So it reads only verified bytes, works on cold segments, and needs no AVX-512.

It deletes `NearMatches`, `WordBitmaps`, `GradeCover`, `MinimumMatch`, `UnionPair`, `DocWindow`, `DocSet` and `DocBloomFilter`.

| for each search | `shop`, before | after | `bazaar`, before | after |
| --- | --- | --- | --- | --- |
| Postings read | 45,400 | 46,400 | 162,300 | 127,400 |
| Probes of sorted lists | 8,700 | 4,200 | 48,700 | 9,000 |
| Probes of bitmaps | 2,300 | 3,000 | 27,100 | 8,100 |
| Lines of bitmaps | 3,190 | 2,480 | 4,750 | 3,130 |
| Visits to sorted lists | 444 | 431 | 1,683 | 907 |

The first version gave 1.06 and 1.18, on other searches. Three changes followed together: an intersection's lead shares the table of docs, the ends of all lists are loaded at once, and the rules are asked once.
They gave about 1.05 on `bazaar`, over 2,000 searches. On `shop` they gave nothing or lost a little, and the loads take 32 µs there. They were not timed apart, so try without those first.

**What it costs.** On `shop`, searches that match all their words were 5% slower in the last run, and level in the first. It grades every match that it lists. A give-up search with `"count_up_to": "all"`, or one that sorts a huge level by price, took two to three times as long: 21 ms in place of 9 for the worst on `shop`.
A sieve that reads every word, and has no intersection, is exact, so such reads could skip the grader.
Exact matches of words that are each one list still take the old plan, which literal searches need anyway.

## Looking each term up once

Each of a word's forms had a finder of its own, so a term was looked up and opened again for every synonym and guess that named it. `SoughtTerms` now numbers a search's terms, and looks up 64 at a time in all segments.
A synonym's unions are made once for each segment. **This came after the last run, and has not been timed.** The figures above are without it, and it can save only part of 108 µs on `shop` and 355 on `bazaar`.

## What has been tested

The kernel passed all the tests of `index` and `verify`, and those of the server's searches and exports. Two small changes followed it, and then `SoughtTerms`, after which only the tests of lenient searches ran.
`SieveTest` compares random unions with sets of bits, and `ExactLevelTest` pages through more matches than a level remembers. Each failed for both of the faults that we planted for it.
**The simulator and the tests of real clusters have not run on this branch.** Run them before it lands.

## The design

A search has five stages. Each hands the next plain arrays, in buffers that the thread reuses, and none analyses a listing's text.

1. **Resolve.** The words become numbered terms, once for all segments. Whatever follows from the synonym rules alone is worked out when the rules are read.
2. **Match.** The kernel, for literal searches too.
3. **Window.** The best matches go into columns: segment, doc, grade, rank, the id's first bytes, and the group. It is full at so many listings, or under `distinct` at so many groups.
4. **Score.** Each part fills one column for the whole window. Weights, boosts, a formula, a model and a cosine only read columns.
5. **Write.** Stored listings are read for the hits alone.

It replaces the old executor stage by stage, behind `Clause`, `Census` and `HitSource`. The earlier spike was a second executor that took only some searches.
The kernel took all of them from its first day, since the plan around it stayed.

### Sections of segment 6

They lie after the stored listings, so they are verified, loaded and cached as the others are. A merge derives them from its inputs' sections. An older segment gets them when it is loaded or merged.

| section | what it holds | bytes a listing |
| --- | --- | --- |
| `headlines` | Each doc's headline tokens in order, as text, with the marks of title and keyword, and a version of their own. So comparing them is exact. | 78 on `shop` and 121 on `bazaar`, measured |
| `term slots` | In place of the dictionary's `HashIndex`: open addressing, with a fingerprint and the place of the term's block. An absent term takes one miss and a present one three, in place of two and five. The key in the block decides, and a crowded run falls back to the order of keys. | A few more for each term |
| `order` | A row for each doc with its rank and its id's first eight bytes. Breaking ties by id takes 49 µs on `shop`. Ids that share those bytes are compared as now. | 16 |
| `stem rests` | For a word with a long list, the docs that have its stem in the headline and not the word. Only merges write it, and only if it is under half of the stem's list. It stands in for that list. | Under 10, by a guess |

Whole keys in the table of terms, as the earlier spike had, would make every flush much larger, since a small segment has many terms for each listing. Facets' rows stay on the node, since their ids span segments.

The first three are being built on the branch `segment`, whose `journal/segment-six.md` has their formats and figures. I had proposed tokens as ordinals in a sorted table, which take half the bytes.
Text was chosen there, since a flush then sorts nothing, a search looks nothing up, and a merge hardly ships them. Stem rests are neither built nor tried.

### A depth in rank

The logged configuration gets a rank, above which about 2M listings of the whole catalogue lie. The primary sets it from a sample, and it changes at one seq. A smaller catalogue has none.

**Below that rank, a listing that lacks a word matches only if it has a rare word of the query,** which is one that fewer than 5,000 listings have. That is one more question of the `Census`.
A pasted title has a code or a brand, so it should still find its product. Listings with every word are found at any depth.
A give-up then reads 2M docs and a few thin lists in all partitions together, whatever their size. `Sieve` already takes such lists, and docs are in rank order.

The spike had only the depth, and no rare words. WANDS is too small to be touched, so judge the rule with the known products planted deep in `bazaar`. Both numbers are guesses.

Searches that match all their words still grow: about 750 µs of `bazaar` at 4M would be 8 ms at 100M. For those there is the cache of matches, or a count that stops at the same depth once the window is full. Neither was tried.

### What it should come to

These are aims, set from the profile and the floors, on this machine's scale.

| µs a search | `shop`, now | aim | `bazaar`, now | aim | pieces |
| --- | --- | --- | --- | --- | --- |
| Matching | 446 | 150 | 1,041 | 550 | 5, 6, 7 |
| Look-ups, opening lists and plans | 108 | 45 | 355 | 120 | 1, 7 |
| Synonyms, guesses and typos | 19 | 15 | 256 | 70 | 4 |
| Scoring | 182 | 40 | 455 | 50 | 2, 3 |
| Highlights and phrases | 24 | 10 | 450 | 100 | 2, 4 |
| Facets | 66 | 45 | 219 | 90 | 8 |
| Rank order, sorts, `distinct` and filters | 159 | 70 | 151 | 80 | 1, 3 |
| Parsing, hits and the rest | 104 | 60 | 243 | 130 | 3, 4 |
| **All** | **1,108** | **435** | **3,171** | **1,190** | |

That is 2.6 and 3.2 times the engine as it was. Allow 200 to 300 µs for HTTP and replay, and a replica gains 2.1 and 2.7 times, besides whatever the cheaper page gave.
So `shop` needs those cut too. Matching is the least sure row, since the kernel gave far less there than I expected.

## The pieces

Each changes no answer, except 3's groups and 5, and lands alone with the oracle's tests green. Time each with `InStep` on both workloads.
Land this branch first, and then `segment`, which has most of pieces 1 and 2. Then 3, 4, 5, 7 and 8 can go side by side, and 6 follows 5 and 7, whose files it touches.

| piece | interface | its files | it deletes |
| --- | --- | --- | --- |
| 1. Term slots, order rows and stem rests | `TermFinder` and `Segment.compareRankOrder` as they are; `Term.restOf(word)` | `terms`, `segment`, `write` | Two links of `TermFinder`, and `TermCache` if it no longer pays |
| 2. Headline tokens | `Segment.headlines()`. A phrase that a headline has then needs no stored listing. | `segment.Headlines`, `relevance.Headline*`, `plan.TextFilter` | `HeadlineCache`, `TokenCodes`, `PackedTokens` |
| 3. The window, groups and parts | `Window.fill(levels, size, groupField)`; `ScorePart.score(window, column)`. Under `distinct`, a `Census.Counter` counts groups, and a partition's tally carries their values. | `collect`, `page`, `relevance.Scorer`, `gather.*Census*` | `TopGrades`, `GradedPage`, `RankedDocs`, `WholeMatches` and the two tiers of `RankedPage`, which all become grades; a `Hit` and a `Score` for each candidate |
| 4. Text at search time | `SynonymTable` gives parsed phrases with their guesses. A page's highlights analyse each distinct word once. | `text.Synonym*`, `fuzzy.SynonymForms`, `GuessFilter`, `explain` | The parse of each synonym in each search |
| 5. The depth in rank | A member of `Config`; `Census.Kind.HOLDERS_OF_WORD` with 5,000 | `fuzzy.Levels`, `Shortlist`, `store.config`, the oracle, the manual | |
| 6. The cache of matches | `Levels.recall` and `remember`, keyed by the resolved terms, so that searches with synonyms have it too. Off the heap, and in the budget. | `plan.MatchCache`, `fuzzy.LevelSurvey`, `SegmentWarmer` | `Intersection`, `PhraseCache` |
| 7. Literal searches on the kernel | A `Mask` as one more plane of the `Sieve`; reads that need no grade; counters for `"profile": true` | The rest of `plan`, `fuzzy.SegmentTerms`, `MatchTiers` | `ListClauses`, `Bitmaps`, `SegmentShortlist`, `RequiredLists`, `Plan`'s tests of headlines |
| 8. Facets | Rows for attributes, prefixes and facets by product, read in one pass | `facet` | `GroupedValues`' reads of the dictionary |

If only three are built, take 2, 4 and 3, whose gains are the surest. At 400M, 5 and 6 matter most.

## Wrong guesses

- I expected the kernel to halve matching. It took 31% off on `bazaar` and 3% on `shop`, though it cut `bazaar`'s probes to a quarter. What is left is misses at the start of each list, and passes over the candidates.
- I expected the rule for headlines to pay, as it did in the earlier spike. With `shop`'s many give-ups it only moves them a level deeper.
- I expected merged words to be the large gain on `bazaar`. Making them cost nearly all that they saved, since synonyms and splits give each word many different unions.
- I took the young segments for a large cost, since they are most of the segments. Standing still, they are under a tenth.

# Where a search's time goes, and what took it out

## The problem

The target was four times tuned Lucene on an aged index of 24 segments. In one segment, the prototype had been four times at 4M listings and six at 40M,
but it had no patches, no snapshots and no checksums. At 4M the product was 2.3 to 2.5 times, after the first round of changes below.
[The benchmark](runs/engine-benchmark.md) has today's figures: the target holds at 40M and not at 4M.

## How changes were judged

The machine was shared, and one build gave from 46 to 85 µs in different runs. So several builds were loaded into one JVM, each by its own
class loader, and took turns of 2,000 searches with their answers compared. All figures here are mean / p99 µs at 4M in 24 segments on an AMD
EPYC (Zen 5), and only those of one run compare.

A cache miss cost 160 to 240 ns there, and 9 to 16 ns if many overlapped. Only 4 to 8 MB of the shared L3 seemed to be ours. Each search
run twice in a row took 27 to 44 µs the second time, when runs of the ordinary kind took 70 to 75. So about half of a search is
misses and mispredictions, and half is instructions.

## The first round

These were measured afterwards, all five in one JVM, twice.

| commit | change | run 1 | run 2 |
| --- | --- | --- | --- |
| `d3ad918` | | 87.7 / 621 | 85.2 / 593 |
| `8d581fe` | Deletes and in-stock as stamped bits; and, since the row before, verified copies in huge pages | 73.1 / 550 | 67.6 / 524 |
| `e5fec7e` | Facets by code; look-ups overlapped in loops that do nothing else | 61.5 / 394 | 54.9 / 338 |
| `887d583` | The count takes a like share of each segment; a probe with no call | 56.0 / 330 | 58.0 / 360 |
| `a64ff2f` | Nothing meant for speed | 54.9 / 324 | 59.2 / 362 |

**Stamped bits.** Every snapshot needs its own view of which listings are live and in stock, and there are 40 snapshots a second. A filter on
stock used to read the column and a patch slot for each candidate, both of them misses. Now a word holds 32 newest bits and the stamp of their
last change, and a reader asks the journal only if that stamp is after its own. That is two bits a listing, and no copy for each snapshot.
Browsing an aisle went from 142 and 132 µs to 90 and 82.

## The compiler's lottery

The two runs disagree about `887d583`, and that was the most useful finding. One build, loaded twice in the same JVM, took 78 and 96 µs for
searches with a price range. The profiler blamed a method that those searches barely use, and blamed it even for searches with no price range.

The first guess was that the branchless loops were held up by the processor's guard against speculative stores. A C version ran at 1 ns a
position, so it was not that. Sampling addresses with `perf` and disassembling the hottest showed a *call* in the loop over the stamped bits, within
the alignment check of `MemorySegment.get`, and every check reloaded around it. The loop had been inlined into `Matches.read`, which had grown to
26 KB. Past a size, C2 stops inlining even a two-byte method. Whether a loop was inlined there depended on which had been compiled first.

| remedy | outcome |
| --- | --- |
| Tell the JVM to inline those JDK methods | The slow mode still came: 91 µs |
| **Tell it not to inline the loops** | Ships, in `bin/jvm.options`. The slow mode has not been seen since. One pattern covers every method that takes a batch and its count. |

Java has no public annotation for this. Without the options the answers are the same, and the lottery is back.

## The second round

| change | effect | |
| --- | --- | --- |
| A probe branches on a find, and lists that are read through are not loaded ahead. Members are widened in vectors. | 53.6 to 52.6. By itself, a probe went from 4.2 ns to 2.0. | kept |
| Load a column's lines before testing them | 52.6 to 51.4, together with the next row. The lottery could explain that, so it is unproven. | kept |
| Load the stamped bits ahead too | Nothing on filters by stock | lost |
| `TermFinder`: one pass for all terms and segments, with each link loaded ahead | With the rows above, 63.4 to 55.0 in one run and 55.1 to 50.2 in another | kept |
| The same, with plain reads in loops free of branches, and no loads ahead | 47.0 against 45.6. Only about three misses overlapped. | lost |
| Scan a dictionary block without branches, eight bytes at a time | 48.7 to 46.9 | kept |
| Intersect lists of up to 32, or 128, before making a plan | 47.7 and 48.7, against 47.8 without | lost: in `42a2130`, removed in `32f697e` |
| Load each segment's first ranks ahead of the page's merge | 48.4 against 46.9 | lost |
| A huge page for everything from 32 KiB | 74.5 to 71.4 | not kept: up to 2 MB for each small segment, and a stall to find it |
| A huge page for just the stamped bits | 48.3 to 47.7, with a tidier planner | lost |
| Read segments by raw address, with no check | 71.1 to 64.0 | refused |
| Raw addresses only for the loads ahead in `TermFinder` | 45.6 to 43.6 | refused |

Raw addresses were the largest single gain, and were refused because a read after a segment is unmapped would then kill the node, where now it
throws. The losers were a few lines each and were not committed.

In all, on an idle Zen 3, three runs each in turn: 64.4, 71.9 and 75.1 µs before (2.3 to 2.4 times Lucene), and 59.8, 58.0 and 59.1 after (2.7
to 2.8 times).

## What is left

Midway through the second round, the profile at 4M was:

| | share |
| --- | --- |
| Looking up terms and planning | a third |
| Intersecting, filtering and the deletes | a third |
| Ordering the page | 14% |
| Fetching and writing 20 hits | 10% |
| Facets | 7% |

We expected the number of segments to be the reason for the miss. It is the largest cost, 21 µs in one segment against 51 in 24, or 1.3 µs for each
further one. But Lucene pays 3.5 µs for each, and in one segment the ratio is still only 2.9.

Reaching four times at 4M means taking another third off, and no part is large enough alone. The p99 is mostly searches with a price range or facets.
They read a column at random for each candidate, and so does Lucene, from a flat array.

## A third round, on `market`

The aim was 37% off the mix, and we got about 5% from the executor's ordinary path. The gains were in [sorts](sorting-under-patches.md#what-40m-listings-showed) and [counts](counting-a-range.md) that the mix seldom has.

Only the `search` packages were loaded once for each build, so that all took turns on the snapshots of one store under writes, with their answers compared. Two things misled us at first.
A snapshot that is held for 300 searches falls behind its journals, which made patches look twice as dear as they are. And on a machine that gave us a fifth of a replica's searches,
what is built once for each segment looked five times as dear. So the updates were scaled to about four for each search.

We expected the 20 segments to be the cost, and sent the same searches to just some of them.

| segments searched | all 15 | of 2,000 docs or more | of 100,000 or more | the largest |
| --- | --- | --- | --- | --- |
| The mix | 1 | 0.92 | 0.75 | 0.67 |
| Typing | 1 | 0.85 | 0.64 | 0.56 |

The largest had 85% of the docs. So even one segment would take only a quarter off. No method has over 5% of the time to itself, and the first seven are all loops that wait for cache lines.
A search allocates 38 KB, with 6% at most in one place.

## Not built

The first two were taken up later: see [finding terms](term-look-up.md) and [common words](common-words.md).

- **An index of word pairs.** In the prototype, at 40M, multi-word searches with few matches were 62% of the time. Here they are 53% at 40M, and
  48% at 4M, but most of them have a short list to lead them. Those whose rarest word is in over 16,000 listings are 17% at 40M and 4% at 4M,
  and are spread over the pairs of some thousands of words. The bytes would be shipped to every replica, and 40M meets its target without them.
- **A cache for each segment**, of look-ups or of intersections. It could remove part of the first row above. The gain would follow how often a shop's
  searches repeat, which the reference workload merely assumes. So every figure is without one.
- **Checksum blocks of 4 KiB.** They made reading in place [quicker](verified-copies.md), but searches of segments that are not loaded now go through the
  [block cache](block-cache.md), which verifies a block once. Blocks stay at 16 KiB.

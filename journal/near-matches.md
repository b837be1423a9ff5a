# Reading a query's lists once

## The problem

A shop's page asks for `most`, typos, relevance and facets. The aim was three times the speed of 0.3.0. **We reached 1.4 to 2.3 times in the engine.**

Near matches took half of the time. Each level of words given up read the lists again, once with the filters and once without, and grading probed them a third time.
A search that gave up words cost 3 ms, and 15 ms at p99. [Scoring](scoring-speed.md) took another fifth.

## How it was measured

Thread CPU time from a request's bytes to the answer's, with no HTTP and no writes. 0.3.0 wrote and aged each store. Builds ran at the same moment in separate JVMs, on 15,000 searches after 30,000 to 90,000 others.

| set | listings | text and queries | give up words |
| --- | --- | --- | --- |
| A | 4M in 19 segments | Word chains from WANDS. Queries of WANDS and ESCI, and from titles, with Zipf skew. | 13% |
| B | 2M in 9 | The benchmark's `shop` | 51% |
| C | 1M in 14 | `shop` with the text of WANDS and of Amazon and Google products, and 5,480 real queries | 39% |

**The machine was overloaded. Two runs of one build at the same moment differed by 13%.** Searches without words, which none of this touches, served as a yardstick for that.
The final answers of all 45,000 searches equalled those before this work. Beside 0.3.0, 13%, 1% and 15% differ, as they did once [joined words always matched](bugs/joined-words-lose-hits.md).

| µs, three runs | 0.3.0 | now | times |
| --- | --- | --- | --- |
| A, mean | 887, 977, 964 | 635, 574, 584 | 1.4, 1.7, 1.7 |
| B | 2,035, 2,238, 2,339 | 1,051, 982, 1,065 | 1.9, 2.3, 2.2 |
| C | 1,222, 1,219, 1,373 | 647, 807, 870 | 1.9, 1.5, 1.6 |
| A, p99 | 6,635, 7,178, 7,195 | 3,143, 2,969, 2,986 | 2.1 to 2.4 |
| B | 10,860, 11,752, 12,000 | 3,583, 3,543, 3,827 | 3.0 to 3.3 |
| C | 5,417, 5,465, 5,895 | 2,364, 2,972, 2,970 | 1.8 to 2.3 |

On A, keystrokes and sorts by price gained nothing beyond the noise. "Now" includes the day's other changes to the engine.

## The roofline

We counted what a search that gives up words has to read. On A its 3.7 words have 140,000 sparse postings and 2.6 bitmaps, and the parts of its split words 35,000 more.
The lists that can lead its last level are 80% of the sparse postings. That level has 4,300 matches at the median, and 36,000 on average.

So clever plans can skip little, and one plain pass should cost about 400 µs: 1 ns a posting, 2.6 MB of bitmaps at 25 GB/s, and 12 ns for each match that is graded.
A page that gives up nothing reads about 4,000 scattered cache lines, by our estimate, or 70 µs. That puts the mix's floor near 125 µs, and we are four to five times above it.

## The options

| option | outcome |
| --- | --- |
| A plan for each word that may lead, at each level | [What we had](most-words.md). Its unions paid for a Bloom filter, a hash set and a sort in each batch. |
| A counter or a mask for each doc | Reasoned: bitmaps would have to be expanded, and 64 words do not fit. |
| Bitmaps of whole segments, kept for the search | Reasoned: megabytes for each thread, which grow with the catalogue. |
| **Bitmaps of 65,536 docs at a time, keeping only the matches and their grades** | Ships. The first ranges show which levels are needed. Of a large level only the first matches are kept, and the page reads the rest with its worst grade as a sieve. Where a few short lists must hold all that is sought, their members are probed instead. |

## Each change alone

One run each, beside the build before it, in mean µs.

| change | A | B | C |
| --- | --- | --- | --- |
| One pass for all levels, and no heap for the page (`1a867f6c`) | 1,139 to 916 | 2,223 to 1,376 | 1,298 to 1,066 |
| A list for both parts of a split word (`9c74cb51`) | 858 to 803 | none | not run |
| Matches with typos in the same pass (`1a2eb7b4`) | 803 to 758 | 1,336 to 1,234 | not run |
| Large segments' levels kept for searches that recur, and bits listed four at a time (`72739c80`) | 666 to 627 | not run | not run |
| Guessed matches by the same code (`676b1b1b`) | none | not run | not run |

The yardstick moved nearly as much as the third row, so its gain is not shown. It and the last stay because each removed a way of planning.
The fourth gains only where queries recur.

## What failed

- We expected the small segments to cost a third. Leaving out 14 of A's 19 saved 5%. The time goes to cache misses in the large ones.
- We expected near matches and scoring to be all that stood in the way of three times. After them the profile is flat: on A, exact matches take 7%, facets 6%, look-ups and plans 8%, hits and highlights 7%, parsing 5% and finding typos 3%.
- Listing the first level at first kept the exact matches, and counted them twice. The comparison of answers caught it.
- A last word that is unfinished and repeats another makes 65, which overflowed a counter of six bits. We found that by reading.

## The p99

The aim was to hold a p99 of 20 ms at 70% of flat out. **That is not shown.** Searches of over 5 ms, which block their loop's sockets, had 18% of the CPU on A, and now have 1.3%.

We also sent every read through the one queue of `ReadWorkers`, so that no loop runs a search (`experiments/reads-on-workers.patch`).
A real replica had two cores of the same overloaded machine, 1M listings of A's kind and 5,000 updates a second. Rates were tried for up to 25 s. No checked answer was wrong.

| reads run on | flat out, a second | p99 at 70%, ms | at 50% |
| --- | --- | --- | --- |
| **The loops** | 3,519 | 262 | 10.4 |
| The loops, again | 3,347 | 26 | not run |
| The workers | 2,993 | 83 | 9.6 |

The workers held no greater share and were slower, so the loops stay. The second run went on to refuse reads at 69% and 60% while it used little over one core. Other work may have taken its cores, and we could not tell.
Its collector paused for 4 to 25 ms every two or three seconds, so the 210 KB that a search allocates are the next thing to cut. This needs a quiet machine.

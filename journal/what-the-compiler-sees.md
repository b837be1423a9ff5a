# What the compiler sees of off-heap memory

## The problem

After [one graded list](one-graded-list.md), a replica answered 1.11 times as many of a real shop's searches as 0.5.0, where the aim is 2.5. We looked once more for a large gain in the engine.

**We found none, and the aim is still missed.** We found that the compiler made the same code 7% slower in three JVMs of eight, and mended that. With some smaller changes the engine is 1.01 to 1.04 times as fast as the lucky JVMs were, and 1.08 to 1.10 times as fast as the others.
It gains 1.02 on `bazaar` and 1.03 on `market`, which are within the noise. No answer changed.

## How it was measured

[`InStep`](../experiments/in-step/InStep.java) played a tape of the shop: 4M listings in about 15 segments under 60,000 updates a second, with a flush before each 100 searches. Most runs timed 20,000 to 30,000 searches after as many, so caches were colder than a replica's.
`bazaar` and `market` had 2M listings in segments that stood still. The player now reads a request as the server does.

The machine was a Zen 5 guest at a load of 60 to 250 on 32 cores, and a search took 530 to 790 µs there. **Two copies of one build differed by 3%, so no total of that size means anything.**
We therefore profiled both builds in one run, and compared them [method by method](../experiments/in-step/by_method.py). A method that had not changed kept its share to about a tenth.
One replica of 700,000 listings ran with the changes, for its compiler's log. None of its 4,200 checked answers was wrong. No replica was timed beside an older one.

## The lottery

An experiment that hid the small segments seemed to save 45 µs in `FacetRows.load`, which small segments never reach. That loop took 15 to 19 µs a search in most JVMs, and 52 to 63 in others, for as long as they ran.

The compiler's log showed virtual calls of `unsafeGetOffset` and `maxAlignMask` in it. A read of a `MemorySegment` is quick only if the compiler knows its class, and it learns that from what each call has met.
Rows are made only after a segment has had many searches. So their loop may be compiled, within its caller, when it has hardly run. That order is our inference; the calls are not. The JDK's own code has met three classes, so the calls stay, and nothing ever makes the compiler try again.
With calls in a loop of loads, few misses overlap.

[An earlier lottery](search-profile.md#the-compilers-lottery) had the same symptom and another cause, the size of the caller.

| remedy | outcome |
| --- | --- |
| More inlining: `-XX:-ClipInlining` and a greater depth | The calls stayed. |
| Compiling the loop by itself, as for the earlier lottery | Not tried. It would not help `MemorySegment.copy`, which is static and had such calls in every log. |
| **A cast to the JDK's class for native memory, held in a constant** (`NativeMemory.of`) | The slow loop came in none of sixteen copies of a build, against three of eight. The replica's log had no such call for facets, lists or the cache of matches. |
| That cast in every getter of `CheckedBytes` too | 0.99. A subclass is dearer to test than an exact class, and those getters always have a profile. |
| **Reading mapped bytes through a view of the same class as loaded ones** (`NativeMemory.plain`) | Opening a segment reads its file, so each getter had met two classes and was compiled twice. 1.02 by itself. `SparsePostings.load` went from 15 µs to 8. |

Every check of bounds and of liveness stays. No test guards the compiler's choices, so run [`calls_in_reads.py`](../experiments/in-step/calls_in_reads.py) on a replica's log after adding a table off the heap.

Two options went into `jvm.options`, since the log showed each cause. With our limits on inlining, a copy called a method to learn its array's type, and reads of ranks were cut off by the depth. They add 3% of code, with `-XX:-ClipInlining`, which was left out.
They could not be timed in step, and **both builds had them in the figures above.** The casts in `ValueLog`, `ListingCache`, the getters of `SortedPrefix` and the writing of rows came last, and were not timed.

**There is at least one more lottery.** In one run on `bazaar`, the old build's `PatchedNumbers.prefetch` took 32 µs in place of 10, with no call but with the check of liveness left in its loop. We did not find why.
One lead is that confined arenas, which scratch memory uses, make every read in the JVM test for an owning thread.

## What else was kept

| change | µs a search, before and after |
| --- | --- |
| The grader probes a list that has over two members for each doc, in place of seven. Most docs are members, and finding each by reading mispredicts a branch. | The grader, 90 to 83, with one in place of two; two was chosen for narrower vectors, and not timed on them |
| Reading a list for the grader loads its headline bits ahead | With the row above and the plain view, the grader went from 100 to 88, and on `bazaar` from about 200 to 182 |
| The spellings that scores look for are remembered by word | 4.1 to about 2 |
| Plans and sieves use no `addAll`, `forEach` or comparator, whose shared code has met too many classes | Too little to see |

## Tried and dropped

| | result |
| --- | --- |
| **Ten searches go through each stage together,** so that its code stays warm. [The patch](../experiments/searches-in-cohorts.patch) is against `98f31971`. | 0.96, with the same answers. It was one run with no profile, so the lottery may hide a gain of up to about 4%. |
| **Raw addresses,** with no checks | 1.11 and 1.10 beside the old build, whose luck we did not record, and 1.05 beside the plain view. [Refused again](search-profile.md#the-second-round): a late read would get another segment's bytes, or kill the node. |
| [No headline bit is read](../experiments/fewer-headline-bits.patch) for an exact match that already has a word outside its headline | Bitmaps' marks went from 16 µs to 19. |
| The same four loads for each headline, so that no branch waits for its length; in that patch too | 24 µs to 27 |
| The sieve reckons a test at 15 members read, or at 3, in place of 6 | 1.01 on the shop; 0.98 and 0.99 on `market`'s typing |
| A pass goes on for at least 6,000 members, not 1,500 | 1.00 |
| Matches are kept for segments from 1,024 docs, or only from 32,768, in place of 4,096 | 0.97, since settling their words costs more than it saves; 1.00 |
| A keystroke of one word is planned from its own lists; a large count first counts the exact matches | 0.99 and 1.01 on `market`'s typing |

Correcting a kept count of facets by what has changed was reckoned again, and not built. An entry takes 5 to 8 KB, so a cache of 32 MB would serve under half of the pages and save about 7 µs.

## Why `market` is slower than in 0.5.0

Its plain searches should be 1.5 times as quick, and a replica gave 0.88. We ran 0.5.0 and the new build in step, on one store that 0.5.0 had written. All 100,000 answers were the same.

| µs | 0.5.0 | now |
| --- | --- | --- |
| The mix | 161 | 180 |
| Typing, which is 16% of it | 390 | 460 |
| Keywords; with filters; with facets | 78; 91; 105 | 84; 100; 114 |

About 6 of the mix's 19 µs are the old format's table of terms, which a new store lacks. That is most of what literal searches lose here, and little of what typing does.
Typing counts to 1,000, and the sieve and grader give every counted match a grade, where 0.5.0 only intersected. They also spend longer on looking up typos in the smaller segments. **That is not mended.** The settings above did not move it.

With a store of its own the new build gave 0.84, but that store had 20 segments against 14, by chance.

## What is left

The ten or so segments under 4,096 docs cost about 85 µs of 690, with their matches: 28 to match, 18 to look up terms, 18 for the page, 8 for facets, 7 for plans and 5 to learn their words.
No method has over 3.5% of the mix. The loops that only wait for memory take about a seventh, and overlap their misses already.

## Wrong guesses

- The last entry blamed cold code for much of a repeated page, and I expected cohorts to gain a tenth.
- I took the slow loop for small pages at first, and then for the size of its caller, as last time. The compiler's log settled it in a minute. `-XX:+PrintInlining` did not, since two compilers write into each other's lines.
- I expected the cast to gain wherever it was put. It gains only where the profile is missing.

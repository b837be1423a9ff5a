# One graded list for each segment

## The problem

[The executor's pieces](the-pieces-together.md) gave 1.13 times on the real shop's traffic, where the aim was 2.5. That entry blamed the general structure, which makes plans, clauses and levels for each of some twenty segments.
An earlier spike, one flat loop for first pages only, had given 1.6 to 1.8 in the engine. The task was to find where the difference lies, and to equal the spike.

**That is missed. The engine is 1.11 times as fast on the real shop, and 1.02 on `bazaar`. The spike is still about 1.4 times as fast as we are.** New texts gain 1.07 on the shop, and repeated requests 1.19. Plainer searches lose 2 to 4%.

## How it was measured

[`InStep`](../experiments/in-step/InStep.java) can now play a *tape*: a store of 4M listings that 60,000 updates a second had aged for 70 s, and the next 30 s of its primary's log. Each build applies one flush before each 100 searches.
So young segments keep coming, with cold caches. There were about 19 segments: 3.5M and 0.9M docs, four of 10,000 to 40,000, and the rest under 2,500. `bazaar` had 2M listings in 14 segments that stood still.

The machine was a Zen 5 guest at a load of 60 to 100 on 32 cores, with no hardware counters. Each comparison is one run. Nothing ran on a replica, beyond 4M or without AVX-512. **Trust only the ratios within a run, and those to about 2%.**
A dependent miss in 1 GB took 240 ns, and one of many that overlap took 15.

## Where the time goes

Timers at the layers' edges, after the levels had been replaced. They add about a tenth. A text is *seen* if an earlier search had it, as 65% had here and 76% have after 400,000.

| µs a search | the shop: new | seen | `bazaar`: new | seen |
| --- | --- | --- | --- | --- |
| Sieve and grader, in the two large segments | 205 | 11 | 252 | 15 |
| The same, in all the others | 36 | 18 | 40 | 13 |
| Look-ups, completions, typos and opening lists | 97 | 41 | 209 | 84 |
| Guesses and synonyms | 37 | 24 | 141 | 86 |
| The cache, plans and the levels' bookkeeping | 68 | 49 | 80 | 47 |
| Filters, and reading down to the count | 35 | 45 | 54 | 58 |
| Facets | 30 | 52 | 70 | 93 |
| The window, sorts and paging | 53 | 59 | 122 | 136 |
| Scores | 47 | 50 | 90 | 82 |
| Hits, highlights and suggestions | 41 | 48 | 195 | 173 |

Experiments that tell instructions from misses, on the real shop:

| experiment | result |
| --- | --- |
| Each search four times in a row | 579, 258, 212 and 195 µs. One whose matches are in the cache, but that has not just run, takes about 410. |
| Browsing as 8% of the mix, and as 40% | 223 and 175 µs, with no cache of ours between them |
| Hiding the segments under 8,000 docs | 1.13 times, or 60 µs |
| Allocating twice as much: 333 KB in place of 170 | No slower |
| The compiler's default inlining; under half of ours | 1.01 times, and 0.96 in another run; 0.81 |
| The parallel collector in place of G1 | 1.04, with its pauses left out |
| Less unrolling; no strip mining or unswitching | 0.98; 0.94 |

So about half of a repeated page is waiting. The second run, whose data are warm, is still 60 µs over the fourth, and browsing is slower when it is rare. **That points at code and branches that have gone cold,** though without counters it is not proved.
Young segments and allocation are not the cause, and nor is making plans, which takes about 12 µs.

The kernel is bound by lines. A new query grades about 1,900 candidates in the large segments at some 80 ns each, and a probe of a sorted list reads up to four lines. Half of those candidates are kept.

## Beside the spike

The three ran at the same time, on tapes of the same workload. 0.5.0 and the spike had a tape of their own, with 14 segments and a flush for each 150 searches, which favours them. The spike had its cache of matches, and today's rule for typos.

| µs a search | 0.5.0 | the spike | now |
| --- | --- | --- | --- |
| All | 652 | 315 | 476 |
| The median | 445 | 220 | 344 |
| A page; typing; browsing | 717; 351; 233 | 339; 223; 154 | 465; 320; 223 |
| Facets | 43 | 19 | 39 |
| Scores | 77 | 16 | 33 |
| Look-ups, matching, filters and order | About 450 | About 215 | About 330 |

The spike leads even in browsing, where there is nothing to match. All its classes of search share one small body of code, while ours each have their own.
Its tables also take 170 to 300 more bytes a listing, and it reads raw addresses with no checks. We could not tell those causes apart.

## What was built

**One list.** A segment's matches are one list of docs and grades (`GradedDocs`). Its *steps* say down to which grade each range of docs is known, and their bounds only fall.
A count reads the first range at every grade, and a page reads the rest for the best grades alone. That replaces a level for each number of missing words, what a page had found beyond those, and the tiers of whole words and headlines, which are now grades.

- A segment has one plan and one entry in the cache, in place of one for each level.
- The census counts the list itself, with no plan unless there is a scope.
- `GradedPage` first takes what is known in every segment, and only then reads lists, for docs that could still get on.
- Literal queries keep their plans, since those were [quicker for new queries](matching-speed.md).

**Kept shares.** What a text has scored in a headline is true in every snapshot, so `KeptShares` keeps it for the window's docs, at 12 bytes each. Deletes, patches, filters and boosts still come from the snapshot.

| step | the shop | `bazaar` |
| --- | --- | --- |
| One list | 1.05, and 1.03 in another run | 1.04 |
| Kept shares | 1.02, and 1.04 for plain pages; under a profiler, which dilutes it | Not timed alone |
| Graded docs packed by vectors, facets' cells read in one pass, membership tested without grades, and one pass for a likely give-up | Not timed apart | Not timed apart |
| **All,** beside the commit before them | **1.11** | **1.02** |
| For new texts; seen texts in other requests; repeated requests | 1.07; 1.10; 1.19 | 1.02; 1.02; too few |

No answer differed in some 500,000, but for nine with numbers in their text. Those builds lay on either side of a change to the analysis of numbers, which moved the cursors' fingerprints. With one analysis, none of 3,000 such searches differed.

### What it costs other searches

The shop's texts without facets or scores were 0.88 and 0.94 times as fast at first. A count read the exact matches, and then all of them again. A page of one plain word went through the sieve and the grader.
Now a large count of several words decides on typos first, and a page whose words are each one list keeps the tiers of `RankedPage`. That brought the mix to 0.98 and 0.96. The last run:

| µs | before | after |
| --- | --- | --- |
| Literal | 250 | 289, and 259 in the run before |
| One word with typos; the same by price | 128; 464 | 150; 507 |
| Several words with typos; by rank; counting all | 321; 319; 587 | 332; 311; 575 |

A further run gave 292 against 271 for literal searches. We did not find why they lose, since their path hardly changed. Fewer of the other searches now share its code.

## Tried and dropped

| | result |
| --- | --- |
| Reading a level whole up to 1,500 matches, not 6,000 | 0.98 on the shop, and 1.03 on `bazaar` |
| No loop of loads before facets' rows are read; or one load for each row | 0.99; 1.00 |

## Not built

These are estimates from the table above, in µs of a mean of about 450.

- **Facets' cells beside the kept matches:** 8, for ten times the cache.
- **Correcting a kept count of facets by what has changed:** 23. A sample of 1,000 changes about four times a second, so an unchanged one is rare.
- **A kernel of bitmaps for the small segments, with no unions or sieves:** 13.
- **The headline bit inside each member:** a quarter of a probe's lines, and a second layout to read for ever.
- **A flat path for repeated queries beside the general one:** about 60. It would be a second executor, and would have to repeat the census and the guesses.

None of them, nor all, closes the gap to 2.5 times. The spike itself is at 2.1 in the engine, before HTTP and replay.

## Wrong guesses

- I took the levels' plumbing for 100 µs of a repeated page. Replacing it gave about 20, since the new code is as cold as the old.
- I expected young segments and allocation to matter, as the last entry did.
- A profiler on the `cpu-clock` event at 250 µs nearly doubled the times in this guest, and I noticed late. The timer at 4 ms costs nothing that shows.

## Tests

`GradedDocsTest` compares the list with a bound for each doc. `KeptMatchesTest` now also repeats scored searches under filters and `distinct`. The oracle's tests of searches were run once more with every segment kept.

`ExportEndingsTest` slowed an export's planning with 400 conditions in its filter, which the census no longer reads. They are now in its scope, which it does read. The test's limits are as they were.

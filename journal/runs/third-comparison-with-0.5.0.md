# The third comparison with 0.5.0

`ddf90802` (0.5.0) and `116849d9` (0.6.0) ran by turns, 0.5.0 first, on a virtual machine of 32 EPYC cores that ran nothing else of ours. Each workload had a new machine.
A replica had four cores, and 4M listings under 60,000 updates a second. Each run started a new cluster, and each turn had a new seed. [The comparison before](../the-pieces-together.md#beside-050) was of `dca4f857`.

**With the real shop's traffic, 0.6.0 answers 1.11 times as many searches, against an aim of 2.5. It held 70% of its rate in all three runs, and 0.5.0 in none. `bazaar` gave no figure for 0.6.0.**

## The real shop

Its driver is not part of the project. It warmed for 75 s, searched flat out for 60 s, and then sent 70% of that rate in an open loop for 60 s. A step stops once it cannot hold a p99 of 20 ms. The seeds were 731841 to 731843.

| | 0.5.0, turns 1 to 3 | 0.6.0, turns 1 to 3 |
| --- | --- | --- |
| Searches a second for each core, flat out | 1,117, 1,364, 1,370 | 1,784, 1,513, 1,502 |
| The replica's CPU for each search, µs | 888, 729, 726 | 556, 656, 660 |
| Seconds that the step at 70% lasted | 19, 16, 14 | 60, 60, 60 |
| Its p99 in ms | 125, over 1% failed, 252 | 14.5, 10.3, 12.1 |
| Its failed searches; each run's first was a 429 | 450, 677, 415 | 0, 0, 0 |
| Searches a second for each core that were held | None | 1,252, 1,059, 1,049 |
| Longest sampled time until searchable, ms | 56, 54, 132 | 59, 54, 58 |
| First load, s | 52, 39, 37 | 41, 40, 45 |
| Disk at the end, MiB | 6,020, 5,897, 5,935 | 6,873, 6,749, 6,893 |
| Checked answers, none of them wrong | 5,342, 5,380, 5,643 | 7,449, 7,389, 7,240 |
| Seconds that the host made the cores wait | 8.1, 0.3, 0.7 | 0.5, 0.6, 3.0 |

The medians are 1,364 and 1,513. The first turn's 1.6 times is not typical: 0.5.0's run had the longest wait, and we do not know why ours was faster than the other two.
0.6.0 ends with about 15% more on disk, though its runs also wrote for some 45 s longer.

This driver reports neither the time to acknowledge nor index memory, and has no oracle for relevance order or facet counts. No export ran and no node failed. We did not check that each step met a large merge.
This kind of machine is twice as fast as the one that gave 0.5.0 its published 669, so that figure must not be set beside these.

## `bazaar`

Both builds had 0.6.0's driver. The seeds were 842951 to 842953, and the data's fingerprint was `d3d781da`.

    bin/tessera-bench capacity --home BUILD --workload bazaar --data DIR --phases flat --age 20s --warm-up 50s --duration 60s --seed N

| | 0.5.0, turns 1 to 3 | 0.6.0, turns 1 to 3 |
| --- | --- | --- |
| Seconds that the run took | 250, 212, 216 | Stopped at 340, each time |
| Searches a second for each core, flat out | 196, 219, 169 | |
| Searches missed meanwhile, % | 2.0, 5.7, 0.9 | |
| Time to acknowledge, p99 in ms | 127, 96, 320 | |
| The replica's index memory, MiB | 5,150, 4,790, 5,530 | |
| Answers flagged as wrong | 0, 1, 0 | |
| Seconds that the host made the cores wait | 2.6, 1.0, 186 | 1.2, 1.3, 366 |

**All three runs of 0.6.0 met the limit of 340 s that we had set, and left no output**, because our script printed only at the end. So neither their speed nor their answers are known.
Each used about 4,000 CPU-seconds, against 2,200 to 2,500 for 0.5.0, so they were not idle. The driver's oracle judges whole pages only for its own build, which may be what took the time. That [proved to be so](../bugs/benchmark-seems-to-hang.md).
The next try should allow 600 s, and print the driver's progress as it comes. Until then the latest figures are the 422 to 455 of `dca4f857`.

The flagged answer of 0.5.0 was to `video recorder`, with the preset `shopper`, a price from 110 to 270 and an offset of 200. The reason was that a hit "lacks a word".
That comes from the check of each answer's hits, and not from the oracle, as we had guessed of the earlier flags. It was [a fault of 0.5.0](../bugs/benchmark-seems-to-hang.md#the-flagged-answer) that this release has mended.

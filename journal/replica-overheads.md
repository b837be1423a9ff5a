# What is left to gain around the executor

## The problem

The aim is 2.5 times 0.5.0's searches a core, and [the pieces](the-pieces-together.md) had given 1.13 on a real shop's traffic. While the executor's core was rebuilt, we looked at all else that a replica pays for.
We expected the number of segments to be the largest gain. **It was none, and all of this gave 2 to 4% on the shop and nothing on `bazaar`.** One cause of slow seconds was found and mended.

## How it was measured

Real nodes ran side by side on five cores of a Zen 5 guest, at a load of about 50 on 32 cores. They had the same 400,000 to 1M listings and the same stream of updates, and got the same searches in turns of 96.
[`replicas_in_step.py`](../experiments/replicas_in_step.py) does that now; the figures came from a driver like it that also made the shop's traffic. Times are the CPU of the HTTP threads. Two like replicas differed by 2.5%.
Options of the JVM went to replicas of one primary. Merge policies went to two clusters, which swapped them every 20 or 25 s. These runs checked no answers.

**Nothing here ran on a quiet machine, or at 4M listings.**

## The profile

A standby with two cores and 2M listings, flat out under 30,000 updates a second. With four cores and twice the stream, the background's share is [about half of this](replica-tail.md#what-it-came-to).

| | % |
| --- | --- |
| Matching, scores and facets | 55 |
| Writing hits, highlights and facets | 6.2 |
| Parsing the search | 2.8 |
| HTTP, with its system calls | 11.5 |
| Replay, and the loop's other work | 7.6 |
| Peers' messages | 4.7 |
| Copies, syncs and checkpoints | 5.3 |
| The compilers, a minute after the load | 5.5 |
| The collector | 0.3 |

Outside the executor no function of ours has 1.5%. Huge pages already back 97% of the process's own memory, and object headers are compact. Code that the second compiler has not reached takes 2%.

## Fewer segments

By [the model](../experiments/MergeModel.java), at 4M listings:

| widths, bottom to top | rewrites of a listing | segments | bytes shipped an update |
| --- | --- | --- | --- |
| **8 to 2.5** | 7.1 | 16.9 | 752 |
| 4 to 2.5 | 8.1 | 12.4 | 910 |
| 2 throughout | 11.5 | 10.5 | 1,241 |
| 1.3 throughout | 13.0 | 9.7 | 1,374 |

Real clusters, each figure for 8 to 2.5 and then for the narrower policy:

| | segments | µs a search | the replica's other threads, cores | the primary, cores |
| --- | --- | --- | --- | --- |
| Width 2; 24,000 updates and 1,150 searches a second; 20 s, not swapped | 14.7, 7.6 | 599, 566 | 0.25, 0.35 | 0.73, 1.11 |
| Width 4; the same, swapped, with a profiler on one side for 15 s | 15.6, 10.8 | 587, 605 | 0.29, 0.31 | 0.85, 0.89 |
| Width 4; 12,000 updates, 1,900 searches and ten flushes a second, swapped | 10.7, 7.8 | 465, 452 | 0.150, 0.166 | 0.37, 0.43 |

The last row slows the stream down, so that each segment meets as many searches as on a full replica. There a segment costs a search about 4.5 µs, or 1%.
So width 4 saves 0.025 cores of searching, and spends 0.016 on the replica and 0.06 on the primary. **The policy stays.** [The patch](../experiments/narrower-merges.patch) is one constant.

Hiding the young segments had saved 9 to 15%, but that also hid their matches. A merge keeps those, and its output is copied, synced and loaded, and starts without its tables.
A flush that folds in the last tiny segments was not built. It is width 2 for the bottom step, and would also delay the acknowledgement.

With the stream all but stopped, a search took about 110 µs less, of 630. Learning each flush's words was 12 of those, which is a fixed cost of under 1% on a full replica. The rest was spread over everything.

## The JVM's options

| beside the usual options | the shop, µs a search | `bazaar` | |
| --- | --- | --- | --- |
| **`AllocatePrefetchInstr=3`, `AllocatePrefetchDistance=512`** | 471 to 453; and 471 and 483 to 463 | 1,340 to 1,338 | Taken |
| No prefetching for allocation | 471 and 483 to 476 | 1,340 to 1,330 | |
| That, and `TypeProfileLevel=222` | 471 to 454 | | Perhaps chance |
| The first row, and `TypeProfileLevel=222` | | 1,340 to 1,355 | |
| The parallel collector | 535 to 517 | | It stops the node for the whole old generation. |
| The usual limits on inlining | 535 to 527 | | The compiler needed 35 s longer. |
| No unrolling, unswitching or peeling of loops | 471 to 481 | | Smaller code is not quicker. |

A search allocates about 130 KB, in a young generation of 2.4 GB, so each new line is a miss. On this processor the JVM prefetches them as non-temporal, 256 bytes ahead. The first row asks for them to be written, and twice as far ahead.
It was the quickest in both of the shop's runs, but by little more than the noise. It was not timed on Intel or ARM, or on a primary.

## Fewer acknowledgements

A standby answers every piece of a record and every notice of a commit, and queues an empty sync for each that comes during one. [A patch](../experiments/delayed-acks.patch) answers only news, 192 KiB, or after 25 ms.
The replica's other threads took 0.145 cores in place of 0.156, which is about 1% of the replica and near the noise.

It was left out, since it changes the simulator's draws, and two scenarios then fail for reasons of their own. `VersionFloorTest.aClockThatJumps…` takes a version from a second machine's clock, which may be days behind.
`PinsTest.nodesThatAreShortOfHeap…` failed with five of eight other seeds without the patch, in two ways:

- It expected one unread snapshot to be evicted, which could be one of the evenly spaced states that are kept. It now takes two in a row.
- **[Mended later](bugs/spaced-states-crowd-out-reads.md):** up to 32 spaced states go last, after even a snapshot that another node is reading. With the test's 1 MB they can fill the allowance, and the other nodes then answer `too_stale` for it. Two of nine seeds still show that.
  Letting read snapshots go last would lose the spaced ones under a flood of cursors, so the cure may be to thin those out first.

## The slow second after a large merge

In [the worst second](replica-tail.md#what-it-came-to) of a quiet run, threads that the watcher did not name had taken 45% of a core. With every thread named, the only large one that fitted was the lane for merges, on a replica.
It ran once for each large merge, in both of our open loops, and each time as several hundred searches became late.

It applies the first *round*: all the deletes and patches that came while the output was copied. That took 70 to 90 ms at 1.2 to 1.5M listings, and grows with both the copy's time and the stream.
A node reported the round as held as soon as the file was there. So the merge was logged, and the node's log stood still until the round was applied. The job therefore could not give way, just as the cold output came into use.

**A node now reports the first round once it has applied it,** and that job gives way as the copy does, unless a record comes to wait for it. Its children can fetch the file meanwhile.
Later rounds are small, and stay as they were, since a round that takes longer than the last counts against the writes.
`RoundsTest` shows the merge waiting, and failed before. **The effect on a real tail has not been measured,** and that these were the quiet run's threads is an inference. `replica_seconds.py` now names them.
Two more runs of the shop's driver had the change, and one of them met rounds, with their limit cut to 1 MB. None of 6,101 checked answers was wrong, and no step held on this crowded machine.

## Why an open loop seemed dearer

In two runs with the shop's own driver, a search took 380 to 680 µs from one second to the next, whether the loop was open or closed. Spells of 650 came with no merge, and every background thread slowed too. So that is the host.
A step at 70% of a quick minute is then at 100% of a slow one. No step held here, and none of 9,068 checked answers was wrong. The published run with a p99 of 399 ms was one in which the host made the cores wait.

The optimised code is not thrown away when the open loop starts: there was about one deoptimisation a second, before and after.
A young collection took 13 to 31 ms on two cores, every 5 to 7 s. In one, two thirds was copying 38 MB. We did not find what those are, and changed nothing.

## Together

In step on 700,000 of the shop's listings under 20,000 updates a second, `0d9168b1` took 501 µs a search, and the tree from before this work 552. That has the day's first changes to the executor too, which are probably most of it.

## Wrong guesses

- I took each young segment for a cost that merging removes. About as much comes back as copies.
- I saw both loops waiting for a core half of the time, and began to port [the balancer](unreleased/the-held-rate.md#two-loops-on-one-core). Other jobs had those cores: Linux weighs sessions against each other before it looks at `nice`.
- A profiler that samples every 0.4 ms made searches a third dearer here. Do not time a process while it is profiled.

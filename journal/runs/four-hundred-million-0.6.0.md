# 0.6.0 at 400M listings

## The questions that one machine leaves

One machine has held 60M small listings in one store, and 16M real ones in the engine alone. So every figure of 0.6.0 for a large partition is without replay, HTTP or a network.

1. How many real pages does a row hold, and what does one cost, beside [0.5.0's 3,420 a second and 52 ms](../where-the-time-goes.md)?
2. Where does a search's p99 go?
3. Are under 0.1% of searches lost when one row of three is cut off at two thirds load?
4. Does the deleted share level off?

The machines have 8 cores, 32 GiB of memory and about 24 GB of free disk. A store of 16M took 10 GB here, and 15 during its largest merge, so we keep the 24 partitions that 0.5.0 had.
Two rows answer the first two questions, on 54 machines with the drivers. The third row is added only for the third.

## The answers

**Two rows held 5,200 real pages a second, where 0.5.0 refused some at 3,000. A page costs about half of what it did, and the aim was a fifth. Cutting off a row lost 0.03% of the searches.**
The p99 of a search was about 100 ms and that of an acknowledgement about 300, against targets of 20 and 100. The deleted share did not level off.

## Method

The build was `98f31971`. It ran once, for 36 minutes and 299 core-hours, with seed 5151. `experiments/on-hosts.sh` started the nodes and three drivers, as for 0.5.0.
The machines are virtual, their traffic passes a tunnel, and their hosts took a mean of 0.3 to 0.9 cores from each, and 4.3 at worst. **0.5.0 ran on another day and other machines, and with a tracing patch,** so the ratios are rough.
Every step had 60,000 updates a second and two exports. The pages are `shop`'s. One node was profiled for 25 s of the second step.

The load took 900 s, against 882. A partition of 16.7M then had 11.2 GB on disk, so 20 partitions would probably have fitted.

## Pages

| offered a second | for | answered | refused | p50, ms | p99 | a node's cores | ack p99 in that minute |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,500 | 60 s | All | 0 | 17 to 19 | 92 to 98 | 1.7 | 331 |
| 4,000 | 45 s | All | 1 | 33 to 35 | 138 to 141 | 3.2 | 476 |
| 5,200 | 45 s | All | 1 | 27 to 28 | 106 to 108 | 3.7 | 312 |
| Flat out | 60 s | 5,790 | 22,700 a second | 91 to 97 of those answered | | 4.0 | 549 |
| Flat out, and no query repeats | 45 s | 4,770 | 18,400 a second | 132 | | 4.6 | 554 |
| 5,200, on three rows after the cut | 30 s | All | 1 | 20 to 21 | 88 to 94 | 2.1 to 2.9 | 259 |

The ranges are over the drivers. The step at 5,200 came last of those on two rows, so the caches were warmer than at 4,000, and the hosts may have been kinder.
Flat out, the nodes used half of their cores, since the slowest partition sets the rate. Updates held 60,000 a second throughout, none was refused, and no role changed hands. They were searchable in 0.4 to 0.8 s at p99, and in 3.2 s during the overload.

| ms of CPU for a page | 0.5.0 | 0.6.0 | share |
| --- | --- | --- | --- |
| The partitions' asks | 52, for the first wave alone | 27 | 0.52 |
| The nodes' whole processes, flat out | 72 | 33 | 0.46 |
| The same, if no query repeats | Not run. It has no cache of matches. | 46 | About 0.64 |

**The best layout was not run.** In the engine, [94M listings cost 2.2 times what 16M do](../pages-at-size.md). An ask here took 1.1 ms, and a whole `shop` page in a lone store of 16M took 1.8 on a crowded machine.
So four partitions of 100M would take 10 to 16 ms, which is a fifth to a third of 52. That is worked out, from another workload's growth and with copied segments. `bazaar` did not run at this size.

## Where the p99 goes

`profile_pages.py` sent 20 pages a second with `"profile": true`. These are means in ms, from the two steps at 5,200 a second. *Work* is the time that a partition took, on a core or not.

| | pages | in all | to the node and back | gathering | waiting for partitions | a partition's work | rounds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Two rows: the middle tenth | 80 | 29 | 4 | 1.3 | 23 | 1.1 | 1.2 |
| The slowest 5% | 40 | 102 | 11 | 4.9 | 86 | 3.3 | 1.9 |
| The slowest 1% | 8 | 159 | 10 | 14 | 135 | 7.5 | 2.8 |
| Three rows: the middle tenth | 104 | 25 | 5 | 1.1 | 20 | 1.1 | 1.2 |
| The slowest 1% | 11 | 164 | 17 | 11 | 136 | 17 | 2.6 |

So a slow page is one that needs two or three rounds, each of which waits for the last of 24 machines. The mean partition's work is a twentieth to an eighth of that wait. The profile does not say what the last one was doing.
With no other searches and no writes the wait was still 19 ms for 1.7 of work, though a third row was being copied meanwhile.

On the profiled node, asks were 79% of the process. Deciding on typos and given-up words, with the matching that it needs, was 38% of those, finding the first hits 19%, counting facets 11% and parsing 6%.
The node's slow log had two kinds. One is `"count_up_to": "all"` over millions of matches, as asked. The other was [a fault of the planner's](../wide-filters.md), which has since been mended.

## A row is cut off

A third row copied 11 GB for each node, with no load, and was ready after 100 to 330 s. Some of the slowest were on starved hosts, and some are unexplained. Two rows had held 5,200 a second, so that is two thirds of what three hold.
At that rate the row with all 24 builders was cut off from the other nodes for 30 s, but not from the drivers.

- **248 of 780,000 searches were refused,** all as `overloaded`. That is 0.03% of the step, and 0.08% of the minute that had nearly all of the cut. The p99 in that minute was 357 to 369 ms.
- Writes stopped for 2.4 to 4.8 s by partition, and for 1.2 s straight after. None was refused. A minute later the acknowledgements' p99 was 259 ms.
- Two exports on nodes of that row ended with a retryable `lagging`.

The earlier run lost a third of its searches in such a cut, but it had left one partition on two starved machines. So this does not show that the product is what improved.

## Checks

No answer was wrong. The oracle judged 2,152 in full, the hits of 350,160 were checked against the writes, and 877,675 listings were read back. The other drivers checked 2.0M answers for duplicates, order and filters.
One export was refused in a warm-up, with a retryable "too little memory free for so large a read". That may be what the earlier run left unexplained. We did not find what held the memory.

**The deleted share** rose steadily to 2.4% in the 11 minutes of updates. At that pace it reaches the 20% at which merges reclaim it after an hour and a half, which would have cost a further 600 core-hours. It was not run.

## Many nodes

With `-Dnodes=1000`, all five scenarios of the simulator's `LargeClusterTest` pass against the limits that they have at 160: no node hears from more than 25 to 80 others.
Here the primary used 1.0 to 1.1 cores with 50 other nodes, and 1.0 to 1.2 with 74. The ladder of real processes on one machine was not run.

## Wrong guesses

- I sized the partitions by a lone store's peak of 15 GB. We did not sample the peak here, but no node was short of disk.
- I took `ValueSets.slotOf`, at 5% of a lone store's profile, for a crowded hash table. It is the one-off writing of facets' rows, which a short run never gets past.
- I meant to tune the engine at 16M before this run. That profile was flat, and the real nodes' slow log named a fault at once.

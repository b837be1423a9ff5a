# A flood of costly facet searches

## The problem

An exact count is tried on the event loop, since only trying shows its cost. The slice for that is 16 times the mean, so a flood lengthened its own slice until it fitted. Then shoppers were shed at random with it.

## One partition

`experiments/GatherCost.java` has 1M `market` listings, 3,000 shoppers' searches a second, and a flood of three exact facets over most of the catalogue. The driver shares the 4 cores. Each figure is one span of 8 s, and answers were not checked.

| flood a second | before: shoppers answered; p99 ms | floods answered | now: shoppers answered; p99 ms | floods answered |
| --- | --- | --- | --- | --- |
| 0 | 2,971; 3.1 | | 2,989; 2.9 | |
| 100 | 2,986; 13.6 | 67 | 2,987; 5.9 | 49 |
| 400 | 997; 282 | 132 | 3,007; 4.2, and 3 failed | 53 |
| 1,500 | 344; 356 | 185 | 2,989; 12.9, and 12 failed | 51 |

A *far count* is a search whose `count_up_to` is over 10,000. There is a flood when their long tries take over a quarter of the threads' time or half of the threads, or many long searches are queued.
Each is then tried for only 0.5 ms, and goes on among the heavy searches.

We weighed sending all exact counts there at once. But most of `market`'s are cheap, and they would wait behind the flood. For the same reason the limit on time does not hold where three searches in four count far.
A flood of over about 1,000 a second for each core would still fill the loops with its brief tries.

Our first flood showed nothing: its prices were in cents, and few listings matched.

## Several partitions

Far counts have a [window](shedding-at-the-gatherer.md) of their own at the gatherer. With two partitions and a flood of 400, that alone failed 2.9% of the shoppers' searches, about their share of exact counts, and their p99 was 247 ms.
So while that window is full and the row has slack, a far count is first tried with the shoppers, for 1.5 ms in each partition. If that is too little, it queues.

These are two partitions of 1M listings in all, with two workers each on the same four cores, and 1,500 shoppers' searches a second. A span has 12,000 of those, and with no flood their p99 was 7 ms in the new builds and 95 in the old.

| failed; p99 ms | a flood of 100 | of 400, twice |
| --- | --- | --- |
| Before | 720; 201 | 8,113; 176 and 7,269; 100 |
| With that trial | 34; 227 | 80; 119 and 87; 112 |
| And one budget for the node (`FarCounts`), not for each thread | 0; 23 | 76; 168 and 14; 40 |

**So the target of 20 ms is missed with partitions.** We think that what is left is the shoppers' own exact counts that outlast the trial, or find no slack for one. The node cannot tell those from the flood.
The table for one partition is of a budget for each thread. With one for the node, the three floods gave 3.4 ms; 5.0 ms with 9 failed; and **21.9 ms with 500 failed**, on a busier machine.

## A slice is time on a core

On starved nodes, the slow log showed searches that had run for 60 ms of 6 s. A search that loses its core overran its slice by the clock, and started again in a pool that gives way to everything.
`SliceTimer` now counts the thread's own time. We expected that to shorten the 17 s for which eight cold JVMs on four cores shed most searches. **It did not**, so that was probably the compilers. It stays for hosts that steal time.

# 400M listings on separate machines

## The questions that one machine left

38M listings in 4 partitions ran on one machine (`partitions-on-one-machine.md`). It cannot hold more, and 16 partitions saturate its cores.
The machines to be had have 8 cores, 32 GiB of memory and 32 GiB of disk, so 400M takes 20 partitions of 20M.

The whole run takes 46 to 66 machines for over an hour. Two short rehearsals come first, each with one of its two sizes.

1. **Width:** 20 partitions and 2 rows, with few listings. How fast does one primary load them? What does the slowest of 20 builders cost an acknowledgement?
   What does asking 20 machines cost a search, before the engine does any work?
2. **Depth:** 2 partitions of 20M listings. Does a partition fit its disk during the load? How many searches a second does it hold on these processors?
3. **The run:** does 400M meet the project's targets, and keep the promises under faults?

## The rehearsals (d8df4f4e; 56 machines at most, 15 minutes, 92 core-hours)

**The machines are not what the research assumed.** They are virtual, on shared hosts, and their traffic passes a tunnel in user space.
Of the time that a machine wanted to run, its host took 1% to 50%, with a median of 27%. The tunnel took 0.8 to 1 core under load.
A bare TCP handshake between two of them took:

| ms | p50 | p90 | p99 |
| --- | --- | --- | --- |
| idle, from three machines | 1.6 to 2.3 | 3.0 to 4.1 | 10 to 13 |
| under 60,000 updates and 9,000 searches a second | 2.4 to 13.5 | 7 to 28 | 28 to 58 |

So the client's own round trip misses a p99 of 20 ms under load, whatever the servers do. These machines can show rates, sizes and
promises. Of latency they show how well the design bears a bad network, which is worth knowing too.

**Width** (24M listings, 20 partitions, 2 rows; 12 s for each of the first four rows):

| updates/s | searches/s | acknowledged, p99 ms | search p50 | search p99 |
| --- | --- | --- | --- | --- |
| 100 | 300 | 127 | 17 | 63 |
| 60,000 | 300 | 233 | 15 | 55 |
| 100 | 9,000 | 264 | 41 | 123 |
| 60,000 | 9,000 | 461, and 7.6% refused | 35 | 108 |
| 60,000 for 15 s, then none | 25,000, then 16,700 | the writing driver died | 43 | 126 |

- The load ran at 250,000 to 330,000 a second while all three loaders ran, and at 205,000 overall. The primary and each builder used about one core.
  What bounds it is the 64 MB that the primary admits, over the 220 ms that a batch takes.
- With the loaders of the commit before, the primary received 545 MB/s to load 38 MB/s: each refused batch was sent again every 50 ms.
- The primary refused writes as soon as an acknowledgement took over about 250 ms.
- On a cold cluster the driver opened a connection for each write that it was behind, 79,000 in all, and spent four cores in `connect`.
  I first read the resulting 442 ms median as the servers'. The second driver saw 42 ms at the same time.

**Depth** (a0bc4e29; 40M listings, 2 partitions, 2 rows, 6,000 updates and 12,000 searches a second):

- A partition of 20M took 11 GB of its 24 GB of free disk.
- A search cost a partition 400 to 610 µs, by machine. 12,500 a second would take 6.5 cores, and about 4.5 are to be had.
- p50 was 22 ms and p99 107. 0.16% of searches were refused. None of 1,510 checked answers was wrong.

## The run (78 machines at most, 63 minutes, 539 core-hours)

The rehearsals' finds were mended first: the primary queues more for many partitions, the loaders keep a window, asks share packets and move off slow nodes,
nodes warm on their own partition, and the driver bounds its connections. I took 24 partitions instead of 20, because the depth rehearsal said that 20M would not fit the cores.

    export HOSTS=... PARTITIONS=24 ROWS=2
    experiments/on-hosts.sh INDEX start
    experiments/on-hosts.sh INDEX drive --listings 400000000 --searches 8334 --steady --balance LEAST_REQUESTS --warm-up 120s --duration 15m

Each part ran once. Between the builds, every node and coordinator was killed at once and started again. All were ready 32 s later, both times.

| part | build | rows | answers checked in full | answers whose hits were checked against the writes | listings read back | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| The load, and a minute at 12,000 searches a second | 787b0ee2 | 2 | 8,566 | 480,461 | 94,822 | 0 |
| 15 minutes at 25,000 | 3d6e552e | 2 | 26,557 | 5,618,244 | 619,323 | 0 |
| 13 minutes of faults at 25,000 | 076f7b0a | 3 | 20,497 | 4,319,474 | 1,119,707 | 0 |
| A minute of results pages at 4,500 | 076f7b0a | 3 | 1,703 | 149,779 | 94,892 | 0 |

The oracle holds about 275,000 listings, so the searches that it checks in full are mostly extra ones, 50 a second. The other two drivers checked only for duplicates, order and filters.
In the two long parts the first driver had no time for about a third of its answers.

### The load

400M listings took 737 s, or 543,000 a second. The slowest 20 s ran at about 395,000. No batch was refused. The primary used 1.6 cores, and its tunnel 1.3 for 360 MB/s each way.
A round took about 110 ms, nearly all of it waiting for votes. Each node then had 9.6 GB.

In the minute after it, at 6,000 searches a second for each row, the search p50 was 18 to 23 ms and the p99 62 to 73. None failed. The acknowledgement's p99 was 284 ms.

### Fifteen minutes

Updates held 60,000 a second in every minute, none was refused, and no export failed. Times are in ms. Two nodes were profiled for 15 s in the second minute.

| minute | ack p50 | ack p99 | searchable p99 | searches/s | p50 by driver | p99 of those answered | failed | segments | dead % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 174 | 363 | 667 | 24,884 | 44 / 41 / 39 | 163 / 158 / 156 | 9,485 | 16 | 1.1 |
| 2 | 167 | 315 | 633 | 24,845 | 44 / 42 / 42 | 168 / 157 / 157 | 7,421 | 16 | 1.3 |
| 3 | 163 | 346 | 721 | 24,654 | 43 / 43 / 42 | 182 / 192 / 188 | 20,398 | 16 | 1.5 |
| 4 | 161 | 487 | 868 | 24,763 | 42 / 41 / 40 | 187 / 174 / 173 | 14,328 | 16 | 1.8 |
| 5 | 186 | 413 | 700 | 24,899 | 49 / 36 / 35 | 153 / 148 / 146 | 6,049 | 16 | 2.0 |
| 6 | 198 | 411 | 575 | 25,006 | 52 / 35 / 35 | 151 / 117 / 116 | 57 | 16 | 2.2 |
| 7 | 159 | 340 | 688 | 24,531 | 46 / 39 / 38 | 184 / 167 / 167 | 28,204 | 15 | 2.4 |
| 8 | 133 | 292 | 566 | 24,896 | 41 / 35 / 35 | 139 / 133 / 134 | 5,481 | 16 | 2.6 |
| 9 | 149 | 294 | 558 | 24,844 | 46 / 39 / 39 | 153 / 151 / 151 | 9,768 | 16 | 2.9 |
| 10 | 176 | 365 | 671 | 24,919 | 53 / 37 / 36 | 182 / 150 / 147 | 6,364 | 16 | 3.1 |
| 11 | 161 | 348 | 742 | 24,915 | 49 / 37 / 36 | 137 / 120 / 121 | 4,985 | 16 | 3.3 |
| 12 | 134 | 281 | 579 | 24,965 | 42 / 36 / 36 | 141 / 129 / 127 | 2,324 | 17 | 3.5 |
| 13 | 172 | 377 | 600 | 24,911 | 52 / 38 / 38 | 175 / 157 / 157 | 5,598 | 16 | 3.7 |
| 14 | 170 | 325 | 570 | 24,944 | 51 / 35 / 35 | 135 / 115 / 116 | 2,083 | 18 | 3.9 |
| 15 | 143 | 394 | 751 | 24,759 | 39 / 40 / 39 | 188 / 168 / 166 | 12,863 | 17 | 4.0 |

- A node used 4.0 to 4.3 cores, and its tunnel one. On two nodes the asks took 2.75 and 3.0 cores, or about 230 µs a search. A row answers 65 searches a second for each of its cores.
- **Latency is not spent in the engine.** On those two nodes an ask took under 1 ms on average, and a search 41. We put the rest down to the slowest of 24 round trips and nodes, but did not trace a search.
  The same design had a p99 of 10.6 ms with four partitions on one quiet machine. Whether 24 partitions on quiet machines meet 20 ms is still not known.
- Over 777 machine-minutes the host took 4% of busy time at the median, 22% at p90 and 69% at worst. A handshake's p50 was 2.1 ms in the median minute, and 20 in the worst.
- The refusals came in spells of 1 to 3 s in which both nodes of partition 11 or 12 were full. c520a0d3 queues through such spells. It has not run here.
- A round took about 80 ms, where one builder's vote took 12 to 30 on average. An acknowledgement waits for the round before it as well.
- **Flat merge debt is shown only for these minutes.** The dead share rose from 1% to 4%, and to 7% by the end of the last part. So the merges that reclaim it had not begun.

### Faults

| minute | fault | undone after | writes stopped | searches failed |
| --- | --- | --- | --- | --- |
| 1 | Kill a builder | 20 s | 0.86 s, in its partition | 0 |
| 2 | Kill the primary | 20 s | 0.96 s | 0 |
| 3 | Kill a standby | 20 s | under 0.5 s | 1 |
| 4 | Pause a builder | 20 s | **3.85 s** in its partition, 0.97 in the rest | 1,442 |
| 5 to 6 | Cut a row off from the other nodes, but not from the drivers | 30 s | 2.76 s | **251,823** |
| 8 to 10 | Kill a builder and empty its disk | 10 s | 1.07 s, and 0.69 straight after | 5,939, most of them a minute or more into its copy |

With three rows every node is a builder or a standby, so no plain replica could be killed. A search whose connection died was tried once more, as the Java client does. 105 were.

| minute | ack p50 | ack p99 | searchable p99 | searches/s | p50 by driver | p99 of those answered | failed | segments | dead % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 107 | 308 | 514 | 24,994 | 34 / 26 / 26 | 101 / 86 / 85 | 0 | 16 | 4.4 |
| 2 | 127 | 730 | 847 | 25,030 | 34 / 25 / 26 | 103 / 78 / 81 | 0 | 17 | 4.6 |
| 3 | 128 | 246 | 495 | 25,004 | 36 / 27 / 28 | 104 / 93 / 95 | 1 | 16 | 4.8 |
| 4 | 104 | 2,500 | 2,718 | 24,967 | 30 / 26 / 26 | 87 / 86 / 87 | 470 | 17 |  |
| 5 | 132 | 2,550 | 19,998 | 24,976 | 35 / 26 / 25 | 116 / 81 / 79 | 1,721 | 15 | 5.2 |
| 6 | 333 | 927 | 29,931 | 20,531 | 48 / 59 / 42 | 239 / 2,617 / 221 | 251,074 | 17 | 5.4 |
| 7 | 283 | 646 | 814 | 25,348 | 32 / 75 / 29 | 103 / 7,885 / 104 | 0 | 16 | 5.6 |
| 8 | 285 | 1,019 | 1,124 | 25,000 | 33 / 57 / 30 | 105 / 237 / 101 | 1 | 16 |  |
| 9 | 350 | 822 | 1,166 | 24,926 | 46 / 101 / 38 | 179 / 3,842 / 139 | 3,193 | 16 |  |
| 10 | 306 | 608 | 851 | 24,988 | 37 / 221 / 36 | 115 / 3,725 / 156 | 2,745 | 16 | 6.2 |
| 11 | 222 | 493 | 688 | 24,965 | 30 / 31 / 28 | 94 / 119 / 96 | 4 | 16 | 6.4 |
| 12 | 233 | 491 | 730 | 25,018 | 29 / 28 / 26 | 101 / 98 / 95 | 11 | 17 | 6.6 |
| 13 | 188 | 522 | 688 | 24,989 | 29 / 31 / 30 | 90 / 99 / 98 | 0 | 16 | 6.8 |

- In all, 1.3% of the searches failed, against a target of 0.1%. All but 18 were refused as `overloaded`.
- **Losing a row was the worst.** Two rows had held this rate before, yet now a third was shed for the whole cut, while most of the remaining nodes used only 2 to 4 cores.
- After the cut, acknowledgements stayed about twice as slow to the end.
- The 20 and 30 s to be searchable are the minutes of the cut, whose nodes refused reads after 5 s.
- The second driver's slow minutes, 6 to 10, match its own host's taking 46 to 63% of its time. The other drivers saw 6 answers take over a second, and it saw 245,303.
- Three exports failed. We did not match them to the faults. One more failed in the warm-up of the results pages, with no fault made, and is not explained.
- The empty node copied 10 GB in 120 s under load, and was warm 22 s later.

### Results pages

`--workload shop`, at 1,500 a second for each of three rows, was about all that they held: nodes used 4.9 cores and the busiest 6.6. By driver the p50 was 44, 92 and 94 ms,
the p99 393, 472 and 484, and 0.3 to 0.7% were refused. The first driver began about half a minute after the others, so its second half had less load.
Updates held, acknowledged in 431 ms and searchable in 1,130 at p99. No lower rate was tried.

### Wrong guesses

- I expected the load to be the hard target, from 131,000 a second on one machine. On separate ones the bound was how much the primary and the loaders let wait.
- The depth rehearsal's 520 µs overstated the cost. With 2 partitions each counts and collects far more of a search than with 24.
- I expected the faults to test the takeovers. Those were mostly in time. What failed was shedding.

### Causes, from the records

None of these was reproduced or mended.

- **The third that was shed:** the cut left partition 11 with two machines whose hosts took 57% and 48% (`shedding-at-the-gatherer.md`). So the shedding was probably right, and I was wrong to blame it.
- **The slower acknowledgements after it:** that partition's new builder was one of those two. A builder that is slow but alive is never replaced.
- **The 3.85 s:** 1.81 s to notice, 0.60 to take over, about 0.5 to open a round, and 0.96 for that round, in which the new builder's first vote took 777 ms.

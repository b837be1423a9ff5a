# 400M listings on separate machines

## The questions that one machine left

38M listings in 4 partitions ran on one machine (`partitions-on-one-machine.md`). It cannot hold more, and 16 partitions saturate its cores.
The machines to be had have 8 cores, 32 GiB of memory and 32 GiB of disk, so 400M takes 20 partitions of 20M.

The whole run takes 46 to 66 machines for over an hour. Two short rehearsals come first, each with one of its two sizes.

1. **Width:** 20 partitions and 2 rows, with few listings. How fast does one primary load them? What does the slowest of 20 builders cost an acknowledgement?
   What does asking 20 machines cost a search, before the engine does any work?
2. **Depth:** 2 partitions of 20M listings. Does a partition fit its disk during the load? How many searches a second does it hold on these processors?
3. **The run:** does 400M meet the targets of the brief, and keep the promises under faults?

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

# The flush interval

## The problem

With several writers, the primary starts a flush at most once an interval. A write waits half of that on average and all of it at
worst, against an aim of 50 ms to the acknowledgement at p99. But a shorter interval makes more and smaller segments. Those are
larger by the listing, need another round of merging, and each record costs every node a fixed amount.

## Measured

Three clusters of a primary and two standbys ran at the same moment: 200,000 listings, 30,000 reference updates a second in batches
of 100, 25 s after 20 s of warming. Files were in memory, so a sync cost nothing. The machine, a 32-core AMD EPYC, was at a load of 95.
CPU leaves out the JIT's.

| interval, ms | ack p50 / p99, ms | searchable p99, ms | primary, µs an update | standby, µs an update | bytes an update | segments |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 12 / 28 | 24 | 33.0 | 8.3 | 904 | 17 |
| **20** | 19 / 41 | 40 | 30.8 | 7.1 | 888 | 20 |
| 50 | 39 / 68 | 72 | 25.1 | 5.4 | 726 | 15 |

Bytes and segments in so short a run depend on which large merges fall inside it. The [model](merge-policy.md#after-patches), at 4M
listings and 60,000 a second, is steadier. These are with a quarter of the index allowed to be dead:

| interval, ms | 10 | 15 | 25 | 50 |
| --- | --- | --- | --- | --- |
| bytes an update | 892 | 839 | 758 | 698 |
| segments | 24.8 | 23.4 | 22.7 | 21.0 |

The cost to searches is small: the segments that a short interval adds are the smallest, at about half a microsecond each.

## The choice

20 ms, down from 25. The p99 was the interval and about 20 ms more in all three runs, so 25 left nothing for a real disk's sync, and
50 cannot meet the aim at all. 10 is the safer for latency, but adds about 100 bytes an update, which would take shipping past 1,000.

A lone writer never waits for the interval, and neither does a queue of 16,384 lines.

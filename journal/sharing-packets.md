# Sharing packets, and who gets a core

## The problem

At 12,500 searches a second, a node of 8 cores has 640 µs for each. With 20 partitions, a search is 19 asks and 19 replies, so each node sends or takes 3.8 packets for it.
On our virtual machines a packet costs about 35 µs in the kernel and a tunnel. That is a fifth of the node. [Coalescing by chance](ask-channel.md) does little, since a connection carries only 625 asks a second.

## The options

| option | packets for each node and search | |
| --- | --- | --- |
| As it was | 3.4 to 3.5, measured | |
| **A gatherer starts its waves together, every 3.8 ms** | 1.6, measured; 1.5 in theory | Built |
| Clients use only 4 gatherers of 20 | 0.2 for the others, 0.9 for those | Reasoned: those four take five times the merging, and the slowest node decides. |
| One node at a time relays for the row | 0.4 | Reasoned: two more hops of 1 to 3 ms each, and clocks that agree within a millisecond. |

`WaveBatcher` opens the gap only as the row's nodes pass 2,000 asks a second, so a quiet cluster waits for nothing. The gap is 200 µs for each other partition, up to 4 ms.
Gets, later rounds and second asks never wait. Replies to asks that came together wait up to 1.5 ms for each other. On a busy connection a watch waits up to 5 ms for another frame. We did not measure these three apart.

`experiments/AskCost.java` gives one node of 20 its load, with TLS and no searching. These are the last three spans of one run each, on 4 cores of a crowded machine, over loopback.

| | packets | I/O thread, µs | workers, µs |
| --- | --- | --- | --- |
| No gap | 3.4 to 3.5 | 37 to 43 | 12 to 13 |
| A gap of 3.8 ms | 1.6 | 30 to 39 | 12 to 14 |
| The same, waking workers directly | 1.6 | 40 to 45 | 11 to 13 |

We had expected the I/O thread's time to halve with the packets. It did not, so the gain is the tunnel's, which this machine cannot show.
With real gatherers (`GatherCost`, 4 partitions, the gap forced to 3.8 ms, 500 searches a second at each), the median rose from 1.5 to 4.0 ms and the p99 from 5.9 to 8.4. At 50 searches a second nothing changed.

## Waking workers

In a fixed pool, each worker that wakes signals the next. A batch then waits for a chain of wake-ups, and on those machines an idle core can take milliseconds to wake.
Now the I/O thread wakes each itself, the most recent first, and any worker takes any ask. That costs the I/O thread up to 10 µs an ask. **Its gain is only reasoned.**

## Who gets a core

A worker for each core can keep the log's threads and the sockets' waiting for a whole time slice. A spike in C had four workers on four cores, and three threads that woke every 500 µs. Each row is three runs.

| the workers | p99 of a waking thread's wait, ms | their jobs a second beside four busy loops, one run |
| --- | --- | --- |
| As they were | 2.1 to 3.0 | 7,900 |
| At nice 5 | 2.2 to 2.7 | |
| Yield after each job | 0.4 | 1,400 |
| **Ask for a slice of 4 ms** (`LongSlice`) | 0.1 to 0.5 | 6,000 |

Yielding was our first choice, being portable, but it gives the core away to any merge. We have not measured the slice's effect on acknowledgements.

# How much of a node heavy work may have

## The problem

With eight heavy searches always running, shoppers' p99 may at most double. [A pool of their own](http-server.md) had already taken
them off the event loops, and its two threads called `Thread.yield` every 100 µs. On four cores at 16,000 searches a second, eight heavy
searches still took p99 from 2.8 ms to 16 ms. The kernel's `schedstat` showed why: the loops were runnable and had no core.

## The options

One replica on 4 cores, 4M listings, 10,000 updates and 16,000 searches a second, and eight heavy searches (commit `6f2c64e`). The machine
was busy, and runs of one build differed by more than most options did. So the options took turns inside one process, for 2 s each, five
times over. Policies were set on the threads from outside, with `sched_setattr`. The p99 is the median of each option's ten seconds.

| heavy threads | shoppers' p99, ms | range | loops waiting for a core, ms/s | heavy cores |
| --- | --- | --- | --- | --- |
| stopped, for reference | 2.4 | 1.3 to 17 | 15 | 0 |
| two, never yielding | 11.5 | 1.8 to 18 | 424 | 2.0 |
| two, yielding (as it was) | 5.7 | 1.7 to 23 | 295 | 2.0 |
| two, yielding, at nice 10 | 9.1 | 1.6 to 24 | 312 | 1.9 |
| two, yielding, and a 100 µs slice for the loops | 3.4 | 1.7 to 16 | 278 | 2.0 |
| the same at nice 10 | 7.7 | 2.2 to 14 | 350 | 1.9 |
| two, sleeping after each 100 µs | 3.4 | 1.5 to 13 | 166 | 1.2 |
| two, under `SCHED_IDLE` | 1.8 | 0.7 to 15 | 43 | 1.6 |
| **one, yielding** | 1.8 | 1.3 to 11 | 68 | 1.0 |

The ranges overlap, since [collections](collector.md) were long in that run. The loops' waiting is the steadier evidence.

The guess was that priority would do it, and niceness did nothing. What matters is whether a loop that wakes finds an idle core. If it
does not, it shares one with a heavy thread or with another loop.

`SCHED_IDLE` was the best, because the kernel counts such a core as idle. It lost on risk, which was reasoned and not provoked. A thread
under it gets almost nothing from a core that another process wants. Every safepoint waits for that thread, so a busy neighbour could pause
the whole node past its failure timeout. An unprivileged process cannot switch the thread back, and at saturation exports would stop.

## The choice

One thread in four, which needs nothing from the kernel. A pool of one would have had two faults: a page of 1,000 hits would wait behind
a count of the catalogue, and a replica kept for exports would use a quarter of its cores. So `HeavyShare` is a fair semaphore that exports
and heavy searches pass round every millisecond. Each takes three permits while shoppers' searches use over 2% of the cores, and one otherwise.

The price is heavy throughput: beside shoppers it has one core where it had two. A thread also keeps its turn while it waits for a cold
page. In [the benchmark](runs/search-benchmarks.md) the replica had no core to spare, so the doubling could not be judged. It showed
another price: exports, which share the turns, fell to 70% of their pace. A likely cause is that a thread which yields on a busy core keeps its turn.

## Slow neighbours

A search that overran its slice went to one queue with a few threads, whether it had only been descheduled or had 700 ms to go. So two clients
who pasted 60 words with `typos` took other shoppers' p99 from 19 to 979 ms.

| option | |
| --- | --- |
| A thread for every long search, taking turns | Reasoned: a facet can hold 150 MiB, so the number in progress must be small. |
| One queue, ordered by time already had | Reasoned: it does nothing while every thread is held, and to take a thread away is to throw its work away. |
| **Threads set aside by level: under 10 ms, under 100 ms, and the rest** | A search moves up in place if the next level has a thread, and otherwise starts again there. It wastes at most 110 ms. |

Turns on the heavy share go first to whoever has run least, up to 20 ms, past which all are equal so that none starves. On two cores of a busy
machine, with 3,000 shoppers' searches a second and eight such clients, two runs each:

| | p99 alone, ms | beside them | p99.9 beside them | their own searches in 9 s |
| --- | --- | --- | --- | --- |
| `3657139` | 8.3, 8.8 | 32, 14 | 6,200, 33 | 4, 2 |
| Levels | 7.4, 7.5 | 10.6, 7.5 | 23, 12 | 28, 68 |

The later build's engine also makes those searches cheaper, so the table does not credit the levels alone. `SearchSchedulingTest` shows their part.

An exact count is no longer heavy from the start. Most are of a few words and cost little, and a shop that counts on every page would have had all its searches handed off.

# The collector

## The problem

At half load the targets are p99 3 ms and p99.9 10 ms. A search allocates about 24 KB, so a replica collects every second or two, and every
request that arrives in a pause waits for it. Segments are off the heap, and little survives but the objects of pinned snapshots.

Those objects live for 15 s or more. With G1's defaults they were copied fifteen times before promotion, and a replica paused for 20 ms.
Promoting after one collection took that to 3 ms (commit `63f6d99`).

## The options

A replica on 4 cores of a busy machine, with 4M listings and `-Xmx4g -XX:+AlwaysPreTouch`. Flat out is 6 s under 10,000 updates a second.
The open loop is 12 s of 20,000 searches and 60,000 updates a second, with two exports. G1 ran first and last.

| | flat out, searches/s | open loop p99, ms | cores | pauses in 17 s: total, longest, ms |
| --- | --- | --- | --- | --- |
| **G1** | 65,500 and 56,700 | 6.6 and 9.5 | 1.88 and 2.08 | 34, 4.3 and 32, 3.5 |
| ZGC | 60,600 | 32 | 2.15 | 11, 5.3 |
| Parallel | 59,300 | spoilt: the driver itself was 340 ms late | 2.20 | 131, 8.5 |
| G1, heap not touched first | 60,500 | 22 | 2.04 | 45, 9.9 |

Throughput does not tell them apart. ZGC was expected to win the tail, and it paused least, but its p99 was the worst. Its concurrent threads
would take cores from the loops as [heavy work](heavy-work.md) does; that explanation was not tested, and it is one run. Parallel paused four
times as long in all. G1's pauses are 0.2% of the time, which p99 does not see.

## Untouched memory

In one 90 s run, G1's pauses were either about 3 ms or 7 to 19 ms, for the same work. The long ones fit promotion into pages that the virtual machine
had never touched. With `-XX:+AlwaysPreTouch` the next run had 2.1 to 3.9 ms once warm.

It is not the default, since it makes every node take its whole initial heap at once, and `cluster up` and the tests start many on one machine. The
benchmark uses it, as OpenSearch's distribution does, and so should a replica that has a machine to itself.

## What was left

Three quarters of a search's allocation is in the engine, most of it one plan for each segment. Collection is 0.2% of the replica's CPU, so
pooling those objects would buy only fewer pauses, and cost the plans their simplicity.

## Memory outside the heap

With a 2 GiB machine's defaults (a heap of 512 MiB and 768 MiB for the index), a primary grew past 2 GiB. Asking glibc for its freed memory
by hand gave back 679 MiB, so nothing had leaked: short-lived segments are freed between blocks that live on, and glibc shrinks an arena only
from its top. `-XX:TrimNativeHeapInterval=5000` now asks every five seconds.

The greatest anonymous memory of two nodes, over a load of 2,000,000 listings and a minute of 15,000 updates a second, one run each:

| | primary | standby |
| --- | --- | --- |
| Without | 2,167 MiB | 1,737 MiB |
| Trimmed every 5 s | 1,518 MiB | 1,392 MiB |

The trimmed load took 80 s against 47, which looked like its price, but the machine was busy. Two more pairs, by turns and with 600,000
listings, showed no cost to the primary (108 and 102 processor-seconds without, 104 and 98 with) and perhaps some to the standby (49 and
50, against 54 and 51). Page faults rose by over half. A trim took 14 to 29 ms on average and 127 at worst, on saturated cores. It runs on a
thread of its own, but holds each arena's lock in turn, so a thread that calls `malloc` may wait. It did: see [the tail](the-tail.md).

Keeping fewer arenas, or a fixed threshold for `mmap`, was not tried. Both are variables of the environment, which a node that is started
without `bin/tessera` would lack.

## The first size of the heap

The earlier runs all set `-Xms4g`, which hid what the defaults do. On a 32 GiB machine G1 kept a replica's heap at 888 MiB, since its pauses were
within its goal for throughput. Copied merge files are large arrays, so they also started a marking cycle every second or two.

A replica on 3 cores of an 8-core virtual machine, under 60,000 `market` updates a second, one run each:

| heap at the start | listings, searches/s | young pauses | remark pauses | search p99 |
| --- | --- | --- | --- | --- |
| The JVM's default | 4M, 2,000 | 4 to 13 ms, every 0.7 s | 10 to 22 ms, 8 in 30 s | 49 ms |
| 3 GiB | 2M, 3,000 | 6 to 13 ms, every 3 s | none | 22 ms |

The catalogues differ, so only the pauses compare. `bin/tessera` now starts a node at an eighth of the machine's memory, up to 3 GiB.

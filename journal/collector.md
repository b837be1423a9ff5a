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

# Balancing the rows, and hedging sooner

## The problem

A gatherer always asked the same node of a partition. In a rehearsal with 20 partitions on virtual machines, hosts stole from 1% to 50% of a node's time. A bare round trip took 2.5 ms in the median and 28 at p99,
and 13 in the median to the worst node. Every search of a row waited for that node, while its twin had time.

## The options

| option | |
| --- | --- |
| Choose the better of two nodes for each ask | Reasoned: it halves the [batches](sharing-packets.md), and all gatherers would move at once on the same late news. |
| Make the nodes' latencies equal | Reasoned: the faster node would fill up before the other got anything. |
| Make their loads equal | Written first. It cannot see a node that is idle but slow to reach. |
| **Move a share of the batches, by load times latency** | Built, as `Diversion`. |

The share moves by at most 1.5% in a tick of 25 ms, and drifts back unless the chosen node costs a quarter more than its spare. So even rows stay apart.
A spare that is not asked is taken to be as quick as the row's median node, which saves probing it. We first meant to time the watches, but those wait for other frames on a busy connection.
While a spare has a share, it is watched closely and the common seq waits for it too.

`GathererTest` shows asks leaving a busy node and a slow one, and coming back. **The gain on uneven machines is not measured apart from the other changes.**

## Hedging

A second ask went out once a wave had outlasted nine in ten others. With 20 partitions that is about the 99.5th percentile of one ask, and uses a tenth of the budget of 5%.
It now goes at an ask's 97th percentile, which is much the same for three partitions. This too is reasoned from the rehearsal's round trips, and not measured by itself.

A later round of a search passes the queues at both ends. We did not cut the number of rounds: 2.7% of `market`'s searches [took a second](search-across-partitions.md).

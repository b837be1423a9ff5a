# The same text goes to the same nodes

## The problem

At 16M listings [a new text costs twice what a known one does](pages-at-size.md), and at 94M 2.6 times. With searches spread evenly, every node of a partition must learn every text, and again after each large merge.

## What it can gain

A model of [the cache](match-cache-at-size.md) with room for 64,000 texts was given a real shop's searches. Each node had 360,000, of which the last 100,000 count.

| nodes that divide the texts | 1 | 2 | 4 | 8 | 12 |
| --- | --- | --- | --- | --- | --- |
| Known texts | 70% | 74% | 78% | 82% | 84% |

In the engine at 16M, over 25,000 searches after 150,000, a node that got any text took 637 µs, and one that got an eighth of the texts 505. The new texts fell from 29% to 18%, which explains half of that, or 1.12 times.
The rest may be the processor's caches, or the luck of that eighth. Each is one run. With no repeats nothing is gained.

## The options

| option | |
| --- | --- |
| The client or the balancer chooses the node | Built. It costs no packet, and serves partitions too, since a gatherer keeps to its row. Not every client can. |
| A gatherer passes the whole request to the text's row | Reasoned: a further hop for the request and the answer, and one more node that can fail it. |
| **A gatherer sends each ask to the text's node** | Built, for large partitions. |

The last divides a gatherer's [batches](sharing-packets.md) among several rows, and its own partition is no longer always its own node. With 20 partitions, sharing saves 1.8 packets of about 35 µs for each ask. With 4 a batch has about two waves, so that and the further ask come to some 30 µs.
Four rows save some 45 µs an ask at 16M and 130 at 94M. So `TextAffinity` routes only if a partition has 4M listings for each partition there is: 16M with four, and 96M with 24. **Those costs are worked out from earlier runs, and were not measured here.**

## In the gatherer

`TextRoutes` uses rendezvous hashing among a *circle* of up to eight nodes of one zone, so a lost node's texts spread and no others move. Each node of a circle must be watched, which is why it is not the whole group.

We first meant to make the common seq wait for the whole circle. Then one paused node would hold back eight times as many gatherers. Instead a node that is not known to have the ask's snapshot is passed over, and the text goes to its second node.
Load is bounded as [between rows](balancing-rows.md): a node that costs a quarter more than the circle's median slowly loses a share of its asks, whatever their texts.

On real processes, with two partitions of three nodes under writes and the threshold at 0, nine gatherers sent 97 to 99% of a text's asks to one node of each partition.
No search of 2,400 failed while that node was paused, resumed and killed, and the slowest took 55 ms. Seeds 0 to 149 of the partitioned simulator passed with every read routed, by a change that was not kept, since it makes seeds dearer.
**No cluster with partitions large enough for the threshold has run.**

## In the Java client and the balancers

The client takes the text's node among those that are not the primary. Once that costs over 1.5 times what its usual choice does, by latency and open requests, the odds of taking it fall with the square. So a hot text spreads.

HAProxy reads `q` from the URL or the body, and has consistent hashing with bounded load, so no client needs to send a header. nginx has no bounded load, and one hot text would swamp a node. It keeps `least_conn`, and the Python and JavaScript clients choose as before.
